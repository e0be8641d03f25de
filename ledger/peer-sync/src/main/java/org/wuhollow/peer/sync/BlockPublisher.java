package org.wuhollow.peer.sync;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.StreamAdmission;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/**
 * Streams blocks of one form to subscribers. A subscriber is only a position: one that is slow
 * holds no memory and delays nobody.
 */
final class BlockPublisher<T extends MessageLite> {
  private static final Logger LOG = LoggerFactory.getLogger(BlockPublisher.class);

  /** Covers the children that one organization can have here, also after failures. */
  static final int MAX_STREAMS_PER_ORGANIZATION = 32;

  /**
   * For the event streams of the peer's own clients, and as many again for their reads of ranges.
   */
  private static final int MAX_CLIENT_STREAMS = 512;

  /** Streams that share one limit. */
  private record Account(int organizationId, boolean isNode, boolean isClientRange) {
    static Account of(CallerIdentity caller, DeliverRequest request) {
      return new Account(
          caller.organizationId(),
          caller.isNode(),
          !caller.isNode() && request.getEndHeight() != 0);
    }
  }

  private final StreamAdmission admission;
  private final Ledger ledger;
  private final HistoryReader history;
  private final RecentBlocks<T> recentBlocks;
  private final Function<StoredBlock, T> fromStoredBlock;
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();

  BlockPublisher(
      int peerId,
      Ledger ledger,
      HistoryReader history,
      long maxRecentBytes,
      Function<StoredBlock, T> fromStoredBlock) {
    this.admission = new StreamAdmission(peerId);
    this.ledger = ledger;
    this.history = history;
    this.recentBlocks = new RecentBlocks<>(ledger.getBlockLog().getLastHeight(), maxRecentBytes);
    this.fromStoredBlock = fromStoredBlock;
  }

  int getSubscriberCount() {
    return subscriptions.size();
  }

  @Nullable T findLastBlock() {
    return recentBlocks.getBlock(recentBlocks.getHeight());
  }

  void publishBlock(long height, T block) {
    recentBlocks.addBlock(height, block, ledger.getHeight());
    subscriptions.forEach(Subscription::sendBlocks);
  }

  synchronized void subscribe(
      CallerIdentity caller, DeliverRequest request, StreamObserver<T> responses) {
    Status status = checkRequest(caller, request);
    if (!status.isOk()) {
      responses.onError(status.asRuntimeException());
      return;
    }
    var subscription = new Subscription(caller, request, responses);
    subscriptions.stream().filter(subscription::replaces).forEach(Subscription::abortStream);
    subscriptions.add(subscription);
    subscription.sendBlocks();
  }

  private Status checkRequest(CallerIdentity caller, DeliverRequest request) {
    long startHeight = request.getStartHeight();
    long endHeight = request.getEndHeight();
    if (startHeight < 1 || (endHeight != 0 && endHeight < startHeight)) {
      return Status.INVALID_ARGUMENT.withDescription(
          "expected 1 <= start_height <= end_height < 2^63, or end_height 0; got %s and %s"
              .formatted(Long.toUnsignedString(startHeight), Long.toUnsignedString(endHeight)));
    }
    if (startHeight < ledger.getFirstHeight()) {
      return Status.OUT_OF_RANGE.withDescription(
          String.format(
              Locale.ROOT,
              "start_height is %d; this peer holds blocks from %d",
              startHeight,
              ledger.getFirstHeight()));
    }
    Account account = Account.of(caller, request);
    long streamCount = subscriptions.stream().filter(open -> open.account.equals(account)).count();
    if (streamCount >= (caller.isNode() ? MAX_STREAMS_PER_ORGANIZATION : MAX_CLIENT_STREAMS)) {
      return Status.RESOURCE_EXHAUSTED.withDescription(
          "the organization has " + streamCount + " block streams at this peer; close one first");
    }
    List<Integer> subscriberIds = subscriptions.stream().map(open -> open.nodeId).toList();
    return admission.isAdmitted(ledger.getConfiguration(), caller.nodeId(), subscriberIds)
        ? Status.OK
        : Status.RESOURCE_EXHAUSTED.withDescription(StreamAdmission.REFUSAL);
  }

  private final class Subscription {
    private final Account account;
    private final int nodeId;
    private final long endHeight;
    private final StreamWriter<T> writer;
    private long nextHeight;
    private boolean isReadingHistory;
    private volatile Runnable readCanceller = () -> {};

    Subscription(CallerIdentity caller, DeliverRequest request, StreamObserver<T> responses) {
      this.account = Account.of(caller, request);
      this.nodeId = caller.nodeId();
      this.nextHeight = request.getStartHeight();
      this.endHeight = request.getEndHeight();
      this.writer = StreamWriter.forServer(responses, 0, this::unsubscribe);
      writer.setOnDrained(this::sendBlocks);
    }

    boolean replaces(Subscription other) {
      return account.isNode()
          && nodeId == other.nodeId
          && (endHeight == 0) == (other.endHeight == 0);
    }

    void abortStream() {
      writer.fail(Status.ABORTED.withDescription(StreamAdmission.REPLACEMENT));
      unsubscribe();
    }

    /** The stream limits bound the queued reads only if each read ends with its subscription. */
    private void unsubscribe() {
      subscriptions.remove(this);
      readCanceller.run();
    }

    synchronized void sendBlocks() {
      while (!isReadingHistory && nextHeight <= recentBlocks.getHeight() && writer.isReady()) {
        T block = recentBlocks.getBlock(nextHeight);
        if (block == null) {
          isReadingHistory = true;
          readCanceller = history.readBlock(nextHeight, this::sendStoredBlock, this::failStream);
          // Another thread can have unsubscribed before the assignment.
          if (writer.isClosed()) {
            readCanceller.run();
          }
        } else {
          sendBlock(block);
        }
      }
    }

    private synchronized void sendStoredBlock(StoredBlock block) {
      sendBlock(fromStoredBlock.apply(block));
      isReadingHistory = false;
      sendBlocks();
    }

    private void sendBlock(T block) {
      boolean isLast = nextHeight++ == endHeight;
      if (!writer.offer(block) || isLast) {
        writer.complete();
        unsubscribe();
      }
    }

    private synchronized void failStream(RuntimeException error) {
      LOG.warn("Cannot serve block {}: {}", nextHeight, error.toString());
      Status status =
          nextHeight < ledger.getFirstHeight() ? Status.OUT_OF_RANGE : Status.UNAVAILABLE;
      writer.fail(status.withDescription("this peer cannot read block " + nextHeight));
      unsubscribe();
    }
  }
}
