package org.wuhollow.orderer.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.wuhollow.storage.SegmentedLog;

/** Reads Protocol Buffers messages from logs. */
final class Records {
  private Records() {}

  static <T> T read(SegmentedLog log, long index, Parser<T> parser) {
    try {
      return parser.parseFrom(log.read(index));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "record %d has a correct checksum but an unknown format".formatted(index), e);
    }
  }
}
