package org.wuhollow.contract.spi;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a JAR in memory, and prefers its classes and resource streams to the parent's. A {@link
 * java.net.URLClassLoader} cannot read a JAR that is nested in another one.
 */
final class ChildFirstClassLoader extends ClassLoader {
  private final Map<String, byte[]> contentsByPath = new HashMap<>();

  ChildFirstClassLoader(InputStream jar, ClassLoader parent) throws IOException {
    super("previous-release", parent);
    try (var zip = new ZipInputStream(jar)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        contentsByPath.put(entry.getName(), zip.readAllBytes());
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] bytes = contentsByPath.get(name.replace('.', '/') + ".class");
    if (bytes == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? defineClass(name, bytes, 0, bytes.length) : loaded;
    }
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String path) {
    byte[] bytes = contentsByPath.get(path);
    return bytes == null ? super.getResourceAsStream(path) : new ByteArrayInputStream(bytes);
  }
}
