package org.wuhollow.bench.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.TransactionStatus;

/** Records the transactions, statuses and result of one call. */
public final class CallHistory implements AttemptListener {
  private static final int MIN_COMPRESSED_BYTES = 1024;

  private final HistoryWriter writer;
  private final long callId;
  private volatile ByteString lastTransactionId = ByteString.EMPTY;

  CallHistory(HistoryWriter writer, long callId) {
    this.writer = writer;
    this.callId = callId;
  }

  @Override
  public void onSubmit(Hash transactionId, long expiryHeight) {
    lastTransactionId = transactionId.toByteString();
    writer.writeMessage(createEvent().setSubmittedTransactionId(lastTransactionId).build());
  }

  @Override
  public void onStatus(TransactionStatus status) {
    var abbreviated = status.toBuilder().setTransactionId(abbreviateId(status.getTransactionId()));
    writer.writeMessage(createEvent().setStatus(abbreviated).build());
  }

  /** Converts an outcome of the SDK. */
  public static Result.Builder describeOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed commit ->
          createCommit(Kind.COMMITTED, commit.transactionId(), commit.height(), commit.index());
      case Outcome.AlreadyCommitted commit ->
          createCommit(
              Kind.ALREADY_COMMITTED, commit.transactionId(), commit.height(), commit.index());
      case Outcome.Rejected rejection ->
          createResult(
                  rejection.isCancellation() ? Kind.CANCELLED : Kind.REJECTED, rejection.message())
              .setHeight(rejection.height());
      case Outcome.Failed(var code, var message, _) ->
          createResult(
              code == ErrorCode.REFERENCE_REUSED ? Kind.REFERENCE_REUSED : Kind.FAILED,
              code + ": " + message);
      case Outcome.Refused(var code, var message, _) ->
          createResult(Kind.FAILED, code + ": " + message);
      case Outcome.Unresolved unresolved -> createResult(Kind.UNRESOLVED, unresolved.message());
    };
  }

  /** Abbreviates and compresses fields of {@code result} in place. */
  public void recordResult(Result.Builder result) {
    result.setTransactionId(abbreviateId(result.getTransactionId()));
    if (result.getValue().size() >= MIN_COMPRESSED_BYTES) {
      result.setIsCompressed(true).setValue(compressValue(result.getValue()));
    }
    writer.writeMessage(createEvent().setResult(result).build());
  }

  private static Result.Builder createCommit(
      Kind kind, Hash transactionId, long height, int index) {
    return createResult(kind, "")
        .setTransactionId(transactionId.toByteString())
        .setHeight(height)
        .setIndex(index);
  }

  public static Result.Builder createResult(Kind kind, String message) {
    return Result.newBuilder().setKind(kind).setMessage(message);
  }

  private ByteString abbreviateId(ByteString transactionId) {
    return transactionId.equals(lastTransactionId) ? ByteString.EMPTY : transactionId;
  }

  private HistoryEvent.Builder createEvent() {
    return HistoryEvent.newBuilder().setCallId(callId);
  }

  private static ByteString compressValue(ByteString value) {
    ByteString.Output compressed = ByteString.newOutput();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var stream = new DeflaterOutputStream(compressed, deflater)) {
      value.writeTo(stream);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteString();
  }
}
