package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Refuses a protobuf message with too many fields before decoding it. A field of two bytes can
 * decode to an object of fifty, so the size limits alone would let one message exhaust the heap.
 */
public final class BoundedMarshaller<T> implements Marshaller<T> {
  private static final int MAX_NESTING_DEPTH = 100;

  private final Marshaller<T> delegate;
  private final Message prototype;

  private BoundedMarshaller(Marshaller<T> delegate, Message prototype) {
    this.delegate = delegate;
    this.prototype = prototype;
  }

  /** Returns {@code marshaller} itself if it does not decode protobuf messages. */
  static <T> Marshaller<T> wrap(Marshaller<T> marshaller) {
    return marshaller instanceof PrototypeMarshaller<T> typed
            && typed.getMessagePrototype() instanceof Message prototype
        ? new BoundedMarshaller<>(marshaller, prototype)
        : marshaller;
  }

  @Override
  public InputStream stream(T value) {
    return delegate.stream(value);
  }

  @Override
  public T parse(InputStream stream) {
    try {
      if (stream instanceof KnownLength && stream.available() <= TransportLimits.MAX_FIELD_COUNT) {
        return delegate.parse(stream);
      }
      byte[] bytes = stream instanceof KnownLength ? readExactly(stream) : stream.readAllBytes();
      if (countFields(CodedInputStream.newInstance(bytes), prototype.getDescriptorForType(), 0)
          > TransportLimits.MAX_FIELD_COUNT) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription(
                "the message has more than " + TransportLimits.MAX_FIELD_COUNT + " fields")
            .asRuntimeException();
      }
      // A stream decoder would copy each large field twice.
      @SuppressWarnings("unchecked") // The prototype is a T.
      T message = (T) prototype.getParserForType().parseFrom(bytes);
      return message;
    } catch (IOException e) {
      throw Status.INTERNAL
          .withDescription("the message is malformed")
          .withCause(e)
          .asRuntimeException();
    }
  }

  /** Counts the fields of a serialized message, nested ones included, without decoding it. */
  public static long countFields(ByteString message, Descriptor type) throws IOException {
    return countFields(message.newCodedInput(), type, 0);
  }

  private static byte[] readExactly(InputStream stream) throws IOException {
    byte[] bytes = new byte[stream.available()];
    new DataInputStream(stream).readFully(bytes);
    return bytes;
  }

  /** Counts nested fields too, and each byte of a packed field. Stops once past the limit. */
  private static long countFields(CodedInputStream input, Descriptor type, int depth)
      throws IOException {
    long count = 0;
    while (count <= TransportLimits.MAX_FIELD_COUNT && !input.isAtEnd()) {
      int tag = input.readTag();
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_START_GROUP || depth > MAX_NESTING_DEPTH) {
        throw new IOException("the message has a group, or is nested too deeply");
      }
      count++;
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += countFields(input, field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
      } else {
        int length = input.readRawVarint32();
        input.skipRawBytes(length);
        count += field.isPackable() ? length : 0;
      }
    }
    return count;
  }
}
