package org.wuhollow.client.reader;

import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * The committed blocks after a cursor, without gaps or repetitions. It changes to another peer of
 * the organization when one fails or stops committing. One thread polls; any thread may close.
 */
final class BlockStream implements AutoCloseable {
  private static final long STALL_CHECK_NANOS = Duration.ofSeconds(3).toNanos();

  /** Lets the nodes reach a cursor that came from a faster one, which has since failed. */
  private static final long CURSOR_CHECK_NANOS = Duration.ofSeconds(2).toNanos();

  /** The update or the file of a rotated key can arrive after the peers' first refusal. */
  private static final long KEY_ROTATION_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** {@code configuration} is the one in force at the block. */
  record ReceivedBlock(BlockHeader header, NetworkConfiguration configuration, StoredBlock block) {}

  private final PeerCaller caller;
  private EventCursor receivedCursor;
  private int peerIndex;
  private int failureCount;
  private long idleStartNanos = System.nanoTime();
  private String lastFailure = "";
  private @Nullable BlockSubscription subscription;
  private boolean isClosed;

  /** Whether any peer has denied the identity since the last block. */
  private boolean wasDenied;

  /** Whether any peer has said that the next block is below those that it holds. */
  private boolean isBlockAbsent;

  private int denialCount;
  private long firstDenialNanos;

  BlockStream(PeerCaller caller, EventCursor cursor) {
    this.caller = caller;
    receivedCursor = cursor;
  }

  /**
   * Returns the next block and those that have arrived after it, or none after a failure or {@link
   * #STALL_CHECK_NANOS}.
   *
   * @throws LedgerException if the stream is closed, its identity is revoked, the cursor is above
   *     the ledger's height, or no peer that answers holds the block any more
   */
  List<ReceivedBlock> pollBlocks() {
    List<ReceivedBlock> blocks = new ArrayList<>();
    do {
      pollBlock().ifPresent(blocks::add);
    } while (hasQueuedBlock());
    return blocks;
  }

  private synchronized boolean hasQueuedBlock() {
    return subscription != null && subscription.hasQueuedBlock();
  }

  private Optional<ReceivedBlock> pollBlock() {
    BlockSubscription current = openSubscription();
    switch (current.pollMessage(STALL_CHECK_NANOS - (System.nanoTime() - idleStartNanos))) {
      case BlockSubscription.Message.OfBlock message -> {
        return acceptBlock(current.getPeer(), message.block());
      }
      case BlockSubscription.Message.OfEnd end -> handleEnd(current.getPeer(), end.status());
      case BlockSubscription.Message.OfEviction unused -> {
        closeSubscription();
        PeerCaller.sleepBeforeRetry();
      }
      case null -> handleIdle(current.getPeer());
    }
    return Optional.empty();
  }

  /** Returns why the stream has no peer at the moment, or empty if it has one. */
  Optional<String> findFailure() {
    return failureCount == 0 ? Optional.empty() : Optional.of(lastFailure);
  }

  boolean wasDenied() {
    return wasDenied;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeSubscription();
  }

  private Optional<ReceivedBlock> acceptBlock(NodeDefinition peer, StoredBlock block) {
    BlockHeader header = BlockHeader.decode(block.getBlock().getSignedHeader().getHeader());
    if (header.height() != receivedCursor.getNextHeight()) {
      handleEnd(
          peer,
          Status.DATA_LOSS.withDescription(
              "sent block " + header.height() + ", not " + receivedCursor.getNextHeight()));
      return Optional.empty();
    }
    if (wasDenied && !caller.isPeerUpToDate(peer, header.height())) {
      // It can have missed the revocation for which another peer denied the identity.
      handleEnd(peer, Status.UNAVAILABLE.withDescription("it is behind a peer that denied access"));
      return Optional.empty();
    }
    NetworkConfiguration configuration;
    try {
      configuration = caller.getBlockConfiguration(header);
    } catch (LedgerException e) {
      handleEnd(peer, Status.UNAVAILABLE.withDescription(e.getMessage()));
      return Optional.empty();
    }

    caller.recordHeight(header.height());
    if (header.kind() == BlockHeader.Kind.CONFIGURATION) {
      // The update can remove this peer, which then sends no further block.
      caller.refreshInBackground();
    }
    receivedCursor = EventCursor.atEndOfBlock(header.height());
    isBlockAbsent = false;
    wasDenied = false;
    denialCount = 0;
    failureCount = 0;
    idleStartNanos = System.nanoTime();
    return Optional.of(new ReceivedBlock(header, configuration, block));
  }

  private void handleEnd(NodeDefinition peer, Status status) {
    closeSubscription();
    peerIndex++;
    lastFailure =
        "peer "
            + peer.getName()
            + ": "
            + Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    int peerCount = caller.listPeers(caller.getOrganizationId()).size();
    if (status.getCode() == Status.Code.PERMISSION_DENIED) {
      wasDenied = true;
      caller.reloadCredential();
    }
    caller.refreshInBackground();
    if (status.getCode() == Status.Code.PERMISSION_DENIED
        && caller.isPeerUpToDate(peer, receivedCursor.height())
        && recordDenial(peerCount)) {
      throw new LedgerException(ErrorCode.UNAUTHORIZED, lastFailure);
    }

    isBlockAbsent |= status.getCode() == Status.Code.OUT_OF_RANGE;
    if (++failureCount % peerCount == 0) {
      if (isBlockAbsent && !wasDenied) {
        // This can last for days, and must not hold one of the feed's sources meanwhile.
        throw new LedgerException(ErrorCode.UNAVAILABLE, lastFailure);
      }
      PeerCaller.sleepBeforeRetry();
    }
  }

  /** Returns whether it is final. The first round can precede the identity's enrollment. */
  private boolean recordDenial(int peerCount) {
    if (denialCount++ == 0) {
      firstDenialNanos = System.nanoTime();
    }
    return denialCount > peerCount
        && (!caller.canReloadCredential()
            || System.nanoTime() - firstDenialNanos > KEY_ROTATION_TIMEOUT_NANOS);
  }

  /** A peer that is cut off from the orderers keeps its stream open, but others get ahead. */
  private void handleIdle(NodeDefinition currentPeer) {
    if (System.nanoTime() - idleStartNanos < STALL_CHECK_NANOS) {
      return;
    }
    failureCount = 0;
    List<NodeDefinition> peers = caller.listPeers(caller.getOrganizationId());
    List<Optional<HeadResponse>> heads = requestHeads(peers);
    idleStartNanos = System.nanoTime();
    checkCursor(heads.subList(peers.size(), heads.size()));
    for (int i = 0; i < peers.size(); i++) {
      if (peers.get(i).getId() != currentPeer.getId()
          && heads.get(i).map(PeerCaller::getHeight).orElse(0L) >= receivedCursor.getNextHeight()) {
        closeSubscription();
        peerIndex = i;
        return;
      }
    }
    if (heads.subList(0, peers.size()).stream().allMatch(Optional::isEmpty)) {
      failureCount = 1;
      lastFailure = "peer " + currentPeer.getName() + " does not answer";
    }
  }

  /** A cursor of another network would silently skip events. */
  void checkInitialCursor() {
    long startNanos = System.nanoTime();
    while (!isCursorConfirmed()) {
      List<NodeDefinition> peers = caller.listPeers(caller.getOrganizationId());
      List<Optional<HeadResponse>> heads = requestHeads(peers);
      List<Optional<HeadResponse>> ordererHeads = heads.subList(peers.size(), heads.size());
      if (findHeightBelowCursor(ordererHeads).isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > CURSOR_CHECK_NANOS) {
        checkCursor(ordererHeads);
      }
      PeerCaller.sleepBeforeRetry();
    }
  }

  private boolean isCursorConfirmed() {
    return receivedCursor.height() <= caller.getClientHeight();
  }

  /**
   * Returns the heads of {@code peers}, then those of the orderers unless the cursor is confirmed.
   */
  private List<Optional<HeadResponse>> requestHeads(List<NodeDefinition> peers) {
    List<NodeDefinition> nodes = new ArrayList<>(peers);
    if (!isCursorConfirmed()) {
      nodes.addAll(caller.getConfiguration(0).getOrderers());
    }
    return caller.requestHeads(nodes);
  }

  private void checkCursor(List<Optional<HeadResponse>> ordererHeads) {
    Optional<Long> height = findHeightBelowCursor(ordererHeads);
    if (height.isPresent()) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "cursor "
              + receivedCursor
              + " is above the ledger's height, "
              + height.get()
              + "; it is not from this network");
    }
  }

  /** Needs a quorum of orderers, since the own peers that answer can all be cut off. */
  private Optional<Long> findHeightBelowCursor(List<Optional<HeadResponse>> ordererHeads) {
    List<Long> heights =
        ordererHeads.stream()
            .flatMap(Optional::stream)
            .filter(HeadResponse::getIsCurrent)
            .map(PeerCaller::getHeight)
            .toList();
    return isCursorConfirmed() || heights.size() < caller.getConfiguration(0).getOrdererQuorum()
        ? Optional.empty()
        : Optional.of(Collections.max(heights)).filter(height -> height < receivedCursor.height());
  }

  private synchronized BlockSubscription openSubscription() {
    if (isClosed) {
      throw new LedgerException(ErrorCode.CLOSED, "the event stream was closed");
    }
    if (subscription == null) {
      List<NodeDefinition> peers = caller.listPeers(caller.getOrganizationId());
      idleStartNanos = System.nanoTime();
      peerIndex %= peers.size();
      NodeDefinition peer = peers.get(peerIndex);
      subscription = new BlockSubscription(caller, peer, receivedCursor.getNextHeight());
    }
    return subscription;
  }

  private synchronized void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }
}
