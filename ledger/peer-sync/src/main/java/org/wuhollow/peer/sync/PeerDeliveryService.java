package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.transport.CallerIdentity;

/** Serves a peer's blocks and head to the members of the network. */
final class PeerDeliveryService extends DeliveryServiceGrpc.DeliveryServiceImplBase
    implements AutoCloseable {
  private static final int MAX_NONCE_BYTES = 64;

  private final Ledger ledger;
  private final IntSupplier sourceId;
  private final LongSupplier readLeaseMs;
  private final BacklogMeter backlog;
  private final HistoryReader history;
  private final BlockPublisher<Block> verifiedBlocks;
  private final BlockPublisher<StoredBlock> committedBlocks;
  private volatile BooleanSupplier isHistoryBehind = () -> false;

  /** {@code maxRecentBytes} is needed once: both publishers refer to the same payloads. */
  PeerDeliveryService(
      int peerId,
      Ledger ledger,
      long maxRecentBytes,
      IntSupplier sourceId,
      LongSupplier readLeaseMs,
      LongSupplier clockMs) {
    this.ledger = ledger;
    this.sourceId = sourceId;
    this.readLeaseMs = readLeaseMs;
    backlog = new BacklogMeter(clockMs.getAsLong());
    history = new HistoryReader(ledger, System::nanoTime, NANOSECONDS::sleep);
    verifiedBlocks =
        new BlockPublisher<>(peerId, ledger, history, maxRecentBytes, StoredBlock::getBlock);
    committedBlocks =
        new BlockPublisher<>(peerId, ledger, history, maxRecentBytes, Function.identity());
    ledger.addCommitListener(
        block -> committedBlocks.publishBlock(block.height(), block.storedBlock()));
    ledger.addCommitListener(
        _ ->
            backlog.recordAge(
                NANOSECONDS.toMillis(ledger.getBacklogAgeNanos()), clockMs.getAsLong()));
  }

  /** Sends a block to subscribers before it is validated: it authenticates itself. */
  void relayBlock(long height, Block block) {
    verifiedBlocks.publishBlock(height, block);
  }

  void setHistoryLagCheck(BooleanSupplier isBehind) {
    isHistoryBehind = isBehind;
  }

  int getSubscriberCount() {
    return verifiedBlocks.getSubscriberCount() + committedBlocks.getSubscriberCount();
  }

  @Override
  public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
    verifiedBlocks.subscribe(CallerIdentity.getCurrent(), request, responses);
  }

  @Override
  public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
    committedBlocks.subscribe(CallerIdentity.getCurrent(), request, responses);
  }

  @Override
  public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
    ByteString nonce = request.getNonce();
    if (nonce.size() > MAX_NONCE_BYTES) {
      String message =
          String.format(
              Locale.ROOT, "nonce has %d bytes; the limit is %d", nonce.size(), MAX_NONCE_BYTES);
      responses.onError(Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException());
      return;
    }
    // Readiness and the lease are read first, so that the head is at least as high as they need.
    HeadResponse.Builder response =
        HeadResponse.newBuilder().setNonce(nonce).setIsCurrent(ledger.isReady());
    response
        .setReadLeaseMs(request.getNeedsReceivedHead() ? 0 : (int) readLeaseMs.getAsLong())
        .setFirstHeight(ledger.getFirstHeight())
        .setPeakBacklogAgeMs(backlog.getPeakMs())
        .setIsHistoryBehind(isHistoryBehind.getAsBoolean())
        .setSourceId(sourceId.getAsInt());
    var head = ledger.getHead();
    Block received = request.getNeedsReceivedHead() ? verifiedBlocks.findLastBlock() : null;
    if (received != null) {
      response.setHead(received.getSignedHeader());
    } else {
      response.setCommitHash(head.commitHash().toByteString());
      if (head.height() > 0) {
        response.setHead(head.signedHeader());
      }
    }
    responses.onNext(response.build());
    responses.onCompleted();
  }

  @Override
  public void close() {
    history.close();
  }
}
