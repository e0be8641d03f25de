package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.StateReader;

/**
 * Sends the requests of one call to the peer. A function can catch an error that interrupts a
 * request, use several threads or retain its context, and none of that may affect another call.
 *
 * <p>Until the call has finished, it has the turn whenever no thread holds this object's lock.
 */
final class CallChannel implements StateReader {
  interface RequestEncoder {
    void writeRequest(MessageWriter writer);
  }

  interface ResponseDecoder<T> {
    T readResponse(MessageReader reader) throws IOException;
  }

  /** A function of the contract that the peer runs while it serves a request. */
  interface Callback {
    boolean run();
  }

  private static final ResponseDecoder<Callback> NO_CALLBACKS =
      reader -> {
        throw new StreamCorruptedException("the request has no callback");
      };

  private final MessageReader reader;
  private final MessageWriter writer;
  private final CallScheduler.Slot slot;

  /** True from the first byte of a request to the last byte of its response. */
  private boolean isExchangeOpen;

  private boolean isCallFinished;

  CallChannel(MessageReader reader, MessageWriter writer, CallScheduler.Slot slot) {
    this.reader = reader;
    this.writer = writer;
    this.slot = slot;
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

  /** Refuses further requests, and returns whether both streams are at a message boundary. */
  synchronized boolean finishCall() {
    isCallFinished = true;
    return !isExchangeOpen;
  }

  /** Throws {@link ContractRejection} if the request fails at the peer. */
  <T> T exchangeMessages(MessageKind kind, RequestEncoder encoder, ResponseDecoder<T> decoder) {
    return exchangeMessages(kind, encoder, decoder, NO_CALLBACKS);
  }

  /** {@code arguments} is null for a method without parameters. */
  @Nullable Object callMethod(
      MessageKind kind, RemoteMethod method, Object @Nullable [] arguments) {
    var end = new ValueCodec.Endpoint(reader, writer, false);
    return exchangeMessages(
            kind,
            unused -> method.writeCall(arguments, end),
            unused -> Optional.ofNullable(method.readResult(end)),
            unused -> method.readCallback(Objects.requireNonNull(arguments), end))
        .orElse(null);
  }

  private synchronized <T> T exchangeMessages(
      MessageKind kind,
      RequestEncoder encoder,
      ResponseDecoder<T> decoder,
      ResponseDecoder<Callback> callbackDecoder) {
    requireIdle();
    isExchangeOpen = true;
    try {
      writeRequest(kind, encoder);
      RuntimeException callbackFailure = null;
      while (true) {
        slot.awaitResponse();
        switch (reader.readKind()) {
          case CALLBACK -> callbackFailure = runCallback(callbackDecoder.readResponse(reader));
          case REJECTION -> {
            String message = reader.readText();
            isExchangeOpen = false;
            throw callbackFailure == null ? new ContractRejection(message) : callbackFailure;
          }
          default -> {
            T response = decoder.readResponse(reader);
            isExchangeOpen = false;
            return response;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the callback's last message, and returns its exception. It may send requests. */
  private @Nullable RuntimeException runCallback(Callback callback) {
    isExchangeOpen = false;
    boolean result = false;
    RuntimeException failure = null;
    try {
      result = callback.run();
    } catch (RuntimeException e) {
      failure = e;
    } catch (Error e) {
      // The peer still waits for the callback.
      isExchangeOpen = true;
      throw e;
    }
    requireIdle();
    isExchangeOpen = true;
    writer.startMessage(failure == null ? MessageKind.RESPONSE : MessageKind.FAILURE);
    if (failure == null) {
      writer.writeBoolean(result);
    }
    return failure;
  }

  private void requireIdle() {
    if (isCallFinished || isExchangeOpen) {
      throw new IllegalStateException(
          isCallFinished ? "the context's call has ended" : "an error interrupted an earlier read");
    }
  }

  private void writeRequest(MessageKind kind, RequestEncoder encoder) {
    int frameLength = writer.getFrameLength();
    try {
      writer.startMessage(kind);
      encoder.writeRequest(writer);
    } catch (RuntimeException e) {
      // The contract passed an argument that has no encoding, such as null.
      writer.truncateFrame(frameLength);
      isExchangeOpen = false;
      throw e;
    }
  }
}
