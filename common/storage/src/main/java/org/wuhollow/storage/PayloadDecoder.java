package org.wuhollow.storage;

import com.google.protobuf.InvalidProtocolBufferException;

/**
 * Decodes a payload whose checksum is correct. It can also throw {@code MalformedDataException}.
 */
@FunctionalInterface
public interface PayloadDecoder<T> {
  T decodePayload(byte[] payload) throws InvalidProtocolBufferException;
}
