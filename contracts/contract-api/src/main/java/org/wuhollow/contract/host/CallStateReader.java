package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.StateReader;

/**
 * Reads the peer's state for one call. A function can catch an error that interrupts a read, use
 * several threads or retain its context, and none of that may affect a later call.
 */
final class CallStateReader implements StateReader {
  interface RequestEncoder {
    void writeRequest(MessageWriter writer) throws IOException;
  }

  interface ResponseDecoder<T> {
    T readResponse(MessageReader reader) throws IOException;
  }

  private final MessageReader reader;
  private final MessageWriter writer;

  /** True from the first byte of a request to the last byte of its response. */
  private boolean isExchangeOpen;

  private boolean isCallFinished;

  CallStateReader(MessageReader reader, MessageWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  @Override
  public @Nullable Row get(byte[] key) {
    List<Row> rows =
        exchangeMessages(
            MessageKind.GET, request -> request.writeBytes(key), MessageReader::readRows);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    return exchangeMessages(
        MessageKind.SCAN,
        request -> {
          request.writeBytes(startKey);
          request.writeBytes(endKey);
          request.writeInt(rowLimit);
        },
        MessageReader::readRows);
  }

  /** Refuses further reads, and returns whether both streams are at a message boundary. */
  synchronized boolean finishCall() {
    isCallFinished = true;
    return !isExchangeOpen;
  }

  synchronized <T> T exchangeMessages(
      MessageKind kind, RequestEncoder encoder, ResponseDecoder<T> decoder) {
    if (isCallFinished || isExchangeOpen) {
      throw new IllegalStateException(
          isCallFinished ? "the context's call has ended" : "an error interrupted an earlier read");
    }
    isExchangeOpen = true;
    try {
      writer.startMessage(kind);
      encoder.writeRequest(writer);
      writer.finishMessage();
      T response = decoder.readResponse(reader);
      isExchangeOpen = false;
      return response;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
