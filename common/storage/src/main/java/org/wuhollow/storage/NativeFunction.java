package org.wuhollow.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** A C library function that returns an {@code int}. A call boxes its arguments. */
@SuppressWarnings("restricted") // The launchers enable native access.
public final class NativeFunction {
  public static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private final String name;
  private final MethodHandle handle;

  public NativeFunction(String name, MemoryLayout... parameters) {
    this.name = name;
    Linker linker = Linker.nativeLinker();
    handle =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(name),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
  }

  public int invoke(Object... arguments) {
    try {
      return (int) handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library function " + name, e);
    }
  }
}
