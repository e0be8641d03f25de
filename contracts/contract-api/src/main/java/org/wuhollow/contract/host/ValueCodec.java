package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one declared type: numbers, text, bytes, collections, and records of those.
 * No class name is sent, so a child cannot choose what the peer instantiates. Only the peer may
 * send null.
 */
final class ValueCodec {
  /** Bounds the peer's work on a number. */
  private static final int MAX_NUMBER_BYTES = 1_024;

  /** One end of the pipe, during one method call. */
  static final class Endpoint {
    final MessageReader reader;
    final MessageWriter writer;
    private final boolean isPeer;

    /** The child's objects whose declared type is a variable. The peer sees their indexes. */
    private final List<Object> opaqueValues = new ArrayList<>();

    Endpoint(MessageReader reader, MessageWriter writer, boolean isPeer) {
      this.reader = reader;
      this.writer = writer;
      this.isPeer = isPeer;
    }
  }

  private interface Decoder<T> {
    T readValue(Endpoint end) throws IOException;
  }

  private final BiConsumer<Object, Endpoint> encoder;
  private final Decoder<?> decoder;

  private ValueCodec(BiConsumer<Object, Endpoint> encoder, Decoder<?> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  /** Throws {@link IllegalArgumentException} if {@code type} has no encoding. */
  static ValueCodec forType(Type type) {
    return switch (type) {
      case Class<?> plain -> forClass(plain);
      case ParameterizedType generic -> forContainer(generic);
      case TypeVariable<?> unused ->
          new ValueCodec(ValueCodec::writeOpaqueValue, ValueCodec::readOpaqueValue);
      default -> throw new IllegalArgumentException(type + " has no encoding");
    };
  }

  void writeValue(@Nullable Object value, Endpoint end) {
    if (!end.isPeer) {
      Objects.requireNonNull(value, "an installed contract cannot pass null to the peer");
    } else {
      end.writer.writeBoolean(value != null);
    }
    if (value != null) {
      encoder.accept(value, end);
    }
  }

  @Nullable Object readValue(Endpoint end) throws IOException {
    return end.isPeer || end.reader.readBoolean() ? decoder.readValue(end) : null;
  }

  private static ValueCodec forClass(Class<?> type) {
    if (type == int.class || type == Integer.class) {
      return forScalar(Integer.class, MessageWriter::writeInt, end -> end.reader.readInt());
    } else if (type == long.class || type == Long.class) {
      return forScalar(Long.class, MessageWriter::writeLong, end -> end.reader.readLong());
    } else if (type == boolean.class) {
      return forScalar(Boolean.class, MessageWriter::writeBoolean, end -> end.reader.readBoolean());
    } else if (type == String.class) {
      return forScalar(String.class, MessageWriter::writeText, end -> end.reader.readText());
    } else if (type == byte[].class) {
      return forScalar(byte[].class, MessageWriter::writeBytes, end -> end.reader.readBytes());
    } else if (type == BigInteger.class) {
      return forScalar(
          BigInteger.class,
          (writer, number) -> writer.writeBytes(number.toByteArray()),
          ValueCodec::readNumber);
    } else if (type == OptionalLong.class) {
      return forItems(
          forClass(long.class),
          value -> ((OptionalLong) value).stream().boxed().toList(),
          items -> items.stream().mapToLong(Long.class::cast).findFirst());
    } else if (type.isRecord()) {
      return forRecord(type);
    }
    throw new IllegalArgumentException(type + " has no encoding");
  }

  private static <T> ValueCodec forScalar(
      Class<T> type, BiConsumer<MessageWriter, T> encoder, Decoder<T> decoder) {
    return new ValueCodec((value, end) -> encoder.accept(end.writer, type.cast(value)), decoder);
  }

  private static ValueCodec forContainer(ParameterizedType type) {
    Type container = type.getRawType();
    ValueCodec item = forType(type.getActualTypeArguments()[0]);
    if (container == List.class) {
      return forItems(item, Collection.class::cast, items -> items);
    } else if (container == Set.class) {
      return forItems(item, Collection.class::cast, LinkedHashSet::new);
    } else if (container == Optional.class) {
      return forItems(
          item,
          value -> ((Optional<?>) value).stream().toList(),
          items -> items.stream().findFirst());
    } else if (container == Map.class) {
      return forMap(item, forType(type.getActualTypeArguments()[1]));
    }
    throw new IllegalArgumentException(type + " has no encoding");
  }

  private static ValueCodec forItems(
      ValueCodec item, Function<Object, Collection<?>> splitter, Function<List<?>, ?> joiner) {
    return new ValueCodec(
        (value, end) ->
            end.writer.writeList(splitter.apply(value), one -> item.writeValue(one, end)),
        end -> {
          List<@Nullable Object> items = new ArrayList<>();
          for (int count = end.reader.readItemCount(); count > 0; count--) {
            items.add(item.readValue(end));
          }
          return joiner.apply(items);
        });
  }

  /** A decoded map has the order of the encoded one. */
  private static ValueCodec forMap(ValueCodec key, ValueCodec value) {
    return new ValueCodec(
        (map, end) ->
            end.writer.writeList(
                ((Map<?, ?>) map).entrySet(),
                entry -> {
                  key.writeValue(entry.getKey(), end);
                  value.writeValue(entry.getValue(), end);
                }),
        end -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int count = end.reader.readItemCount(); count > 0; count--) {
            map.put(key.readValue(end), value.readValue(end));
          }
          return map;
        });
  }

  private static ValueCodec forRecord(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<Method> accessors = components.stream().map(RecordComponent::getAccessor).toList();
    List<ValueCodec> codecs =
        components.stream().map(one -> forType(one.getGenericType())).toList();
    Object[] componentTypes = components.stream().map(RecordComponent::getType).toArray();
    Constructor<?> constructor =
        Arrays.stream(type.getConstructors())
            .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), componentTypes))
            .findFirst()
            .orElseThrow();
    return new ValueCodec(
        (value, end) -> {
          for (int index = 0; index < codecs.size(); index++) {
            codecs.get(index).writeValue(invokeMethod(accessors.get(index), value), end);
          }
        },
        end -> {
          @Nullable Object[] values = new Object[codecs.size()];
          for (int index = 0; index < values.length; index++) {
            values[index] = codecs.get(index).readValue(end);
          }
          try {
            return constructor.newInstance(values);
          } catch (ReflectiveOperationException e) {
            throw new StreamCorruptedException(
                "a " + type.getSimpleName() + " is invalid: " + e.getCause());
          }
        });
  }

  /** Throws what the method throws. */
  static @Nullable Object invokeMethod(
      Method method, Object target, @Nullable Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(method.getName() + " failed", e);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError(method + " is not public", e);
    }
  }

  private static BigInteger readNumber(Endpoint end) throws IOException {
    byte[] bytes = end.reader.readBytes();
    if (bytes.length == 0 || (end.isPeer && bytes.length > MAX_NUMBER_BYTES)) {
      throw new StreamCorruptedException("a number has " + bytes.length + " bytes");
    }
    return new BigInteger(bytes);
  }

  private static void writeOpaqueValue(Object value, Endpoint end) {
    if (end.isPeer) {
      end.writer.writeInt((Integer) value);
    } else {
      end.writer.writeInt(end.opaqueValues.size());
      end.opaqueValues.add(value);
    }
  }

  private static Object readOpaqueValue(Endpoint end) throws IOException {
    int index = end.reader.readInt();
    return end.isPeer ? Integer.valueOf(index) : end.opaqueValues.get(index);
  }
}
