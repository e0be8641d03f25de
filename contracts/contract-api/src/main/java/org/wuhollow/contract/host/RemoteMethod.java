package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one method of an interface that the other end of the pipe implements. It is
 * derived from the signature, so a new method needs no code here. A parameter that is a {@link
 * Predicate} or a {@link BiConsumer} stays in the child, and the peer calls back.
 */
final class RemoteMethod {
  /** Runs the child's function that is the argument with {@code parameterIndex}. */
  interface Callbacks {
    /** Returns true for a consumer. */
    boolean callBack(int parameterIndex, List<?> arguments);
  }

  /** Has the codec of the value, or those of a callback's arguments. */
  private record Parameter(boolean isCallback, List<ValueCodec> codecs) {}

  private final int index;
  private final Method method;
  private final List<Parameter> parameters;
  private final @Nullable ValueCodec resultCodec;

  private RemoteMethod(int index, Method method) {
    this.index = index;
    this.method = method;
    parameters =
        Arrays.stream(method.getGenericParameterTypes()).map(RemoteMethod::toParameter).toList();
    resultCodec =
        method.getReturnType() == void.class
            ? null
            : ValueCodec.forType(method.getGenericReturnType());
  }

  /** Returns the methods of {@code type}, in an order that both ends agree on. */
  static List<RemoteMethod> listMethods(Class<?> type) {
    List<Method> methods =
        Arrays.stream(type.getMethods())
            .filter(method -> !Modifier.isStatic(method.getModifiers()))
            .sorted(Comparator.comparing(Method::toString))
            .toList();
    return methods.stream()
        .map(method -> new RemoteMethod(methods.indexOf(method), method))
        .toList();
  }

  static RemoteMethod findMethod(List<RemoteMethod> methods, Method method) {
    for (RemoteMethod candidate : methods) {
      if (candidate.method.equals(method)) {
        return candidate;
      }
    }
    throw new UnsupportedOperationException(method.getName() + " cannot be called through a pipe");
  }

  /** Reads the start of what {@link #writeCall} wrote. */
  static RemoteMethod readMethod(List<RemoteMethod> methods, MessageReader reader)
      throws IOException {
    int index = reader.readInt();
    if (index < 0 || index >= methods.size()) {
      throw new StreamCorruptedException("method " + index + " is unknown");
    }
    return methods.get(index);
  }

  /** {@code arguments} is null for a method without parameters. */
  void writeCall(Object @Nullable [] arguments, ValueCodec.Endpoint end) {
    end.writer.writeInt(index);
    for (int i = 0; arguments != null && i < arguments.length; i++) {
      if (!parameters.get(i).isCallback()) {
        parameters.get(i).codecs().getFirst().writeValue(arguments[i], end);
      }
    }
  }

  @Nullable Object[] readArguments(ValueCodec.Endpoint end, Callbacks callbacks)
      throws IOException {
    @Nullable Object[] arguments = new Object[parameters.size()];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] =
          parameters.get(i).isCallback()
              ? createStub(i, callbacks)
              : parameters.get(i).codecs().getFirst().readValue(end);
    }
    return arguments;
  }

  @Nullable Object invoke(Object target, @Nullable Object[] arguments) {
    return ValueCodec.invokeMethod(method, target, arguments);
  }

  void writeResult(@Nullable Object result, ValueCodec.Endpoint end) {
    if (resultCodec != null) {
      resultCodec.writeValue(result, end);
    }
  }

  @Nullable Object readResult(ValueCodec.Endpoint end) throws IOException {
    return resultCodec == null ? null : resultCodec.readValue(end);
  }

  void writeCallback(int parameterIndex, List<?> arguments, ValueCodec.Endpoint end) {
    end.writer.writeInt(parameterIndex);
    for (int i = 0; i < arguments.size(); i++) {
      parameters.get(parameterIndex).codecs().get(i).writeValue(arguments.get(i), end);
    }
  }

  /** Reads what {@link #writeCallback} wrote, and binds it to one of the call's arguments. */
  @SuppressWarnings({"unchecked", "NullAway"}) // The codecs follow the declared type arguments.
  CallChannel.Callback readCallback(Object[] arguments, ValueCodec.Endpoint end)
      throws IOException {
    int parameterIndex = end.reader.readInt();
    List<ValueCodec> codecs = parameters.get(parameterIndex).codecs();
    Object first = codecs.getFirst().readValue(end);
    if (codecs.size() == 1) {
      return () -> ((Predicate<Object>) arguments[parameterIndex]).test(first);
    }
    Object second = codecs.getLast().readValue(end);
    return () -> {
      ((BiConsumer<Object, Object>) arguments[parameterIndex]).accept(first, second);
      return true;
    };
  }

  private Object createStub(int parameterIndex, Callbacks callbacks) {
    Predicate<Object> predicate = value -> callbacks.callBack(parameterIndex, List.of(value));
    BiConsumer<Object, Object> consumer =
        (first, second) -> callbacks.callBack(parameterIndex, List.of(first, second));
    return parameters.get(parameterIndex).codecs().size() == 1 ? predicate : consumer;
  }

  private static Parameter toParameter(Type type) {
    return type instanceof ParameterizedType generic
            && (generic.getRawType() == Predicate.class || generic.getRawType() == BiConsumer.class)
        ? new Parameter(
            true, Arrays.stream(generic.getActualTypeArguments()).map(ValueCodec::forType).toList())
        : new Parameter(false, List.of(ValueCodec.forType(type)));
  }
}
