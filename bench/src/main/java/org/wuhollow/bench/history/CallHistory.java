package org.wuhollow.bench.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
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

  public void recordOutcome(Outcome outcome) {
    writeResult(
        switch (outcome) {
          case Outcome.Committed commit ->
              createCommit(commit.transactionId(), commit.height(), commit.index());
          case Outcome.AlreadyCommitted commit ->
              createCommit(commit.transactionId(), commit.height(), commit.index());
          case Outcome.Rejected rejection ->
              createResult(Kind.REJECTED, rejection.message()).setHeight(rejection.height());
          case Outcome.Failed failure -> createResult(Kind.FAILED, failure.message());
          case Outcome.Refused refusal -> createResult(Kind.FAILED, refusal.message());
          case Outcome.Unresolved unresolved -> createResult(Kind.UNRESOLVED, unresolved.message());
        });
  }

  public void recordAnswer(QueryResult answer) {
    boolean isLarge = answer.value().size() >= MIN_COMPRESSED_BYTES;
    writeResult(
        createResult(Kind.ANSWERED, "")
            .setHeight(answer.height())
            .setIsCompressed(isLarge)
            .setValue(isLarge ? compressValue(answer.value()) : answer.value()));
  }

  public void recordReadFailure(LedgerException failure) {
    Kind kind = failure.getCode() == ErrorCode.REJECTED ? Kind.REJECTED : Kind.FAILED;
    writeResult(
        createResult(kind, String.valueOf(failure.getMessage())).setHeight(failure.getHeight()));
  }

  private Result.Builder createCommit(Hash transactionId, long height, int index) {
    return createResult(Kind.COMMITTED, "")
        .setTransactionId(abbreviateId(transactionId.toByteString()))
        .setHeight(height)
        .setIndex(index);
  }

  private static Result.Builder createResult(Kind kind, String message) {
    return Result.newBuilder().setKind(kind).setMessage(message);
  }

  private ByteString abbreviateId(ByteString transactionId) {
    return transactionId.equals(lastTransactionId) ? ByteString.EMPTY : transactionId;
  }

  private HistoryEvent.Builder createEvent() {
    return HistoryEvent.newBuilder().setCallId(callId);
  }

  private void writeResult(Result.Builder result) {
    writer.writeMessage(createEvent().setResult(result).build());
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
