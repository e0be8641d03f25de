package org.wuhollow.client.reader;

import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.routing.HeightRecorder;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.HistoryKeepers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.NodeRelease;
import org.wuhollow.transport.Transport;

/** Makes blocking calls to an organization's peers, with failover. Thread-safe. */
final class PeerCaller {
  private static final long MAX_ATTEMPT_MS = 10_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long HEAD_TIMEOUT_MS = 3_000;
  private static final int MAX_HEAD_BYTES = 1 << 20;

  /** One try at one peer. It throws {@link StatusRuntimeException}. */
  interface Attempt<T> {
    T call(NodeDefinition peer, Channel channel, Duration timeout);
  }

  private final LedgerClient client;
  private final Transport transport;

  /** Calls stay with a peer until it fails. */
  private final Map<Integer, Integer> peerIndexesByOrganization;

  /** Indexes into {@link HistoryKeepers#rankPeers}. */
  private final Map<Integer, Integer> historyIndexesByOrganization;

  private final AtomicBoolean isClosed;
  private final AtomicBoolean isRefreshing;
  private volatile @Nullable NetworkConfiguration lastBlockConfiguration;
  private final @Nullable CredentialSource credential;

  PeerCaller(LedgerClient client, Transport transport) {
    this.client = client;
    this.transport = transport;
    peerIndexesByOrganization = new ConcurrentHashMap<>();
    historyIndexesByOrganization = new ConcurrentHashMap<>();
    isClosed = new AtomicBoolean();
    isRefreshing = new AtomicBoolean();
    credential = null;
  }

  /** Shares everything with {@code parent} but the identity. */
  PeerCaller(PeerCaller parent, ClientIdentity identity) {
    this(
        parent,
        parent.credential != null && parent.credential.isSignedBy(identity)
            ? parent.credential
            : new CredentialSource(parent.client, identity, null));
  }

  PeerCaller(PeerCaller parent, CredentialSource credential) {
    client = parent.client;
    transport = parent.transport;
    peerIndexesByOrganization = parent.peerIndexesByOrganization;
    historyIndexesByOrganization = parent.historyIndexesByOrganization;
    isClosed = parent.isClosed;
    isRefreshing = parent.isRefreshing;
    this.credential = credential;
  }

  /** Returns the channel to the own peer that answered last. */
  Channel getOwnChannel() {
    List<NodeDefinition> peers = listPeers(getOrganizationId());
    int peerIndex = peerIndexesByOrganization.getOrDefault(getOrganizationId(), 0) % peers.size();
    return attachCredential(transport.getChannel(peers.get(peerIndex).getId()));
  }

  Channel attachCredential(Channel channel) {
    return credential == null ? channel : credential.getCredential().attachTo(channel);
  }

  /** Returns a value that is equal for the callers that have the same name and key. */
  Object getIdentityKey() {
    return Optional.ofNullable(credential).map(CredentialSource::getIdentity);
  }

  boolean canReloadCredential() {
    return credential != null && credential.canReloadKey();
  }

  void reloadCredential() {
    if (credential != null) {
      credential.reloadKey();
    }
  }

  /**
   * Keeps the client's later calls from answering below {@code height}, which an own peer reported.
   */
  long recordHeight(long height) {
    if (client instanceof HeightRecorder recorder) {
      recorder.raiseHeight(height);
    }
    return height;
  }

  long getClientHeight() {
    return client.getHeight();
  }

  /** A peer that fails can have another address or TLS root in a later configuration. */
  void refreshInBackground() {
    if (!isRefreshing.getAndSet(true)) {
      var unused =
          client.refreshConfiguration().whenComplete((result, error) -> isRefreshing.set(false));
    }
  }

  int getOrganizationId() {
    return client.getOrganizationId();
  }

  /** Returns the configuration numbered {@code minNumber}, or a later one. */
  NetworkConfiguration getConfiguration(long minNumber) {
    NetworkConfiguration known = client.getConfiguration();
    return known.getNumber() >= minNumber ? known : refreshConfiguration();
  }

  /** Returns the configuration in force at a block. A later one can lack its members. */
  NetworkConfiguration getBlockConfiguration(BlockHeader header) {
    long number = header.configurationNumber();
    NetworkConfiguration configuration = lastBlockConfiguration;
    if (configuration == null || configuration.getNumber() != number) {
      NetworkConfiguration known = getConfiguration(number);
      if (known.getNumber() < number) {
        throw new LedgerException(
            ErrorCode.UNAVAILABLE, "configuration " + number + " is not available yet");
      }
      configuration = known.rewindTo(number);
      lastBlockConfiguration = configuration;
    }
    return configuration;
  }

  NetworkConfiguration refreshConfiguration() {
    return awaitResult(client.refreshConfiguration());
  }

  List<NodeDefinition> listPeers(int organizationId) {
    if (isClosed.get()) {
      throw new LedgerException(ErrorCode.CLOSED, "the reader was closed");
    }
    List<NodeDefinition> peers = client.getConfiguration().getPeers(organizationId);
    if (peers.isEmpty()) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          client.getConfiguration().getOrganizationName(organizationId) + " has no peer");
    }
    return peers;
  }

  ManagedChannel createChannel(NodeDefinition peer, int windowBytes) {
    return transport.createChannel(peer.getId(), windowBytes);
  }

  <T> T callOwnPeer(Duration timeout, Attempt<T> attempt) {
    return callPeer(getOrganizationId(), false, timeout, ignored -> {}, attempt);
  }

  /** Tries all own peers at once, and returns the answers of those that do not fail. */
  <T> List<T> callAllOwnPeers(Duration timeout, Attempt<T> attempt) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Optional<T>>> answers =
          listPeers(getOrganizationId()).stream()
              .map(peer -> executor.submit(() -> tryCallPeer(peer, timeout, attempt)))
              .toList();
      return answers.stream().flatMap(answer -> awaitResult(answer).stream()).toList();
    }
  }

  private <T> Optional<T> tryCallPeer(NodeDefinition peer, Duration timeout, Attempt<T> attempt) {
    try {
      return Optional.of(
          attempt.call(peer, attachCredential(transport.getChannel(peer.getId())), timeout));
    } catch (StatusRuntimeException e) {
      return Optional.empty();
    }
  }

  /**
   * For another organization's peer, {@code attempt} gets the channel to an own peer, which relays.
   * {@code progressConsumer} gets the messages of a peer that builds an index.
   */
  <T> T callHistoryPeer(
      int organizationId, Duration timeout, Consumer<String> progressConsumer, Attempt<T> attempt) {
    return callPeer(organizationId, true, timeout, progressConsumer, attempt);
  }

  private <T> T callPeer(
      int organizationId,
      boolean needsHistory,
      Duration timeout,
      Consumer<String> progressConsumer,
      Attempt<T> attempt) {
    Map<Integer, Integer> peerIndexes =
        needsHistory ? historyIndexesByOrganization : peerIndexesByOrganization;
    long startNanos = System.nanoTime();
    Map<String, String> failuresByPeer = new TreeMap<>();
    Map<Integer, Long> attemptMsByPeerId = new HashMap<>();
    OptionalInt highestIndex = OptionalInt.empty();
    for (long remainingMs = timeout.toMillis();
        remainingMs > 0;
        remainingMs = timeout.minusNanos(System.nanoTime() - startNanos).toMillis()) {
      List<NodeDefinition> peers =
          needsHistory
              ? HistoryKeepers.rankPeers(listPeers(organizationId))
              : listPeers(organizationId);
      boolean hasCaughtUp = highestIndex.isPresent();
      int peerIndex =
          highestIndex.orElse(peerIndexes.getOrDefault(organizationId, 0)) % peers.size();
      highestIndex = OptionalInt.empty();
      NodeDefinition peer = peers.get(peerIndex);
      long attemptMs = attemptMsByPeerId.getOrDefault(peer.getId(), MAX_ATTEMPT_MS);
      try {
        return attempt.call(
            peer,
            organizationId == getOrganizationId()
                ? attachCredential(transport.getChannel(peer.getId()))
                : getOwnChannel(),
            Duration.ofMillis(Math.min(remainingMs, attemptMs)));
      } catch (StatusRuntimeException e) {
        Status status = e.getStatus();
        String description =
            Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
        String failure = "peer " + peer.getName() + ": " + description;
        // The last attempt can be too short for an answer, which must not hide the earlier cause.
        if (status.getCode() != Status.Code.DEADLINE_EXCEEDED) {
          failuresByPeer.put(peer.getName(), failure);
        } else {
          // The answer itself may take that long, so the peer's next attempt gets more time.
          attemptMsByPeerId.put(peer.getId(), Math.min(2 * attemptMs, remainingMs));
        }
        switch (status.getCode()) {
          case INVALID_ARGUMENT ->
              throw new LedgerException(ErrorCode.INVALID_REQUEST, description);
          case FAILED_PRECONDITION -> throw new LedgerException(ErrorCode.REJECTED, description);
          case PERMISSION_DENIED -> {
            if (hasCaughtUp) {
              throw new LedgerException(ErrorCode.UNAUTHORIZED, failure);
            }
            // A peer that is behind may not know of the identity's enrollment.
            reloadCredential();
            long headTimeoutMs = Math.min(remainingMs / 3, HEAD_TIMEOUT_MS);
            highestIndex = findHighestPeer(peers, client.getHeight(), headTimeoutMs);
            boolean lacksRelay =
                organizationId != getOrganizationId() && !trySelectHighestRelay(headTimeoutMs);
            if (highestIndex.isEmpty()) {
              peerIndexes.put(organizationId, peerIndex + 1);
            } else if (lacksRelay || !tryUpdateCredential(remainingMs / 3)) {
              highestIndex = OptionalInt.empty();
            }
          }
          case ABORTED -> {
            progressConsumer.accept(failure);
            // Another peer may be ready. One of release 0.3.0 would only start to build an index.
            if (client.getConfiguration().getRulesVersion()
                > NetworkConfiguration.MIN_ENDORSED_RULES_VERSION) {
              peerIndexes.put(organizationId, peerIndex + 1);
            }
          }
          default -> {
            refreshInBackground();
            peerIndexes.put(organizationId, peerIndex + 1);
            if (organizationId != getOrganizationId()) {
              replaceFailedRelay(Math.min(remainingMs, HEAD_TIMEOUT_MS));
            }
          }
        }
      }
      sleepBeforeRetry();
    }
    String causes =
        failuresByPeer.isEmpty()
            ? "no peer has answered"
            : String.join("; ", failuresByPeer.values());
    throw new LedgerException(
        ErrorCode.UNAVAILABLE, "timed out after " + timeout.toMillis() + " ms: " + causes);
  }

  /** Returns false if an update that the client could not fetch may have rotated the key. */
  private boolean tryUpdateCredential(long timeoutMs) {
    return credential == null
        || !credential.hasOtherKey()
        || awaitResult(
            client
                .refreshConfiguration()
                .handle((result, error) -> error == null)
                .completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS));
  }

  /** The relay checks the credential. Returns false if no own peer is up to date. */
  private boolean trySelectHighestRelay(long timeoutMs) {
    OptionalInt relayIndex =
        findHighestPeer(listPeers(getOrganizationId()), client.getHeight(), timeoutMs);
    relayIndex.ifPresent(index -> peerIndexesByOrganization.put(getOrganizationId(), index));
    return relayIndex.isPresent();
  }

  /** A relayed call's status does not say which peer failed, so this probes the own one. */
  private void replaceFailedRelay(long timeoutMs) {
    List<NodeDefinition> peers = listPeers(getOrganizationId());
    int peerIndex = peerIndexesByOrganization.computeIfAbsent(getOrganizationId(), id -> 0);
    if (findHead(peers.get(peerIndex % peers.size()), timeoutMs)
        .filter(HeadResponse::getIsCurrent)
        .isEmpty()) {
      peerIndexesByOrganization.replace(getOrganizationId(), peerIndex, peerIndex + 1);
    }
  }

  /** Asks all own peers at once, and returns the client's height after their answers. */
  long fetchHighestHeight() {
    var unused = requestHeads(listPeers(getOrganizationId()));
    return client.getHeight();
  }

  /**
   * Asks all {@code nodes} at once. A head is empty if its node does not answer, or its answer is
   * malformed.
   */
  List<Optional<HeadResponse>> requestHeads(List<NodeDefinition> nodes) {
    return findHeads(nodes, HEAD_TIMEOUT_MS);
  }

  /**
   * Returns the highest height of an own peer, or that a correct orderer has, among the nodes that
   * answer within {@code timeoutMs}.
   */
  long fetchNetworkHeight(long timeoutMs) {
    NetworkConfiguration configuration = client.getConfiguration();
    List<NodeDefinition> nodes = new ArrayList<>(configuration.getOrderers());
    int ordererCount = nodes.size();
    nodes.addAll(listPeers(getOrganizationId()));
    long ordererHeight =
        findHeads(nodes, timeoutMs).subList(0, ordererCount).stream()
            .flatMap(Optional::stream)
            .filter(HeadResponse::getIsCurrent)
            .map(PeerCaller::getHeight)
            .sorted(Comparator.reverseOrder())
            .skip((long) ordererCount - configuration.getOrdererQuorum())
            .findFirst()
            .orElse(0L);
    return Math.max(ordererHeight, client.getHeight());
  }

  List<NodeRelease> requestReleases() {
    return NodeRelease.fetchReleases(transport, Duration.ofMillis(HEAD_TIMEOUT_MS));
  }

  /**
   * Returns whether {@code peer} has {@code minHeight}, and the client's height and configuration.
   * Otherwise it can lack an identity's enrollment or key.
   */
  boolean isPeerUpToDate(NodeDefinition peer, long minHeight) {
    return findHighestPeer(List.of(peer), Math.max(minHeight, client.getHeight()), HEAD_TIMEOUT_MS)
        .isPresent();
  }

  private boolean hasClientConfiguration(HeadResponse head) {
    long number = 0;
    if (head.hasHead()) {
      BlockHeader header = BlockHeader.decode(head.getHead().getHeader());
      number =
          header.configurationNumber() + (header.kind() == BlockHeader.Kind.CONFIGURATION ? 1 : 0);
    }
    return number >= client.getConfiguration().getNumber();
  }

  /**
   * Returns the index of the highest of {@code peers}, if that has {@code minHeight} and the
   * client's configuration.
   */
  private OptionalInt findHighestPeer(List<NodeDefinition> peers, long minHeight, long timeoutMs) {
    List<Long> heights =
        findHeads(peers, timeoutMs).stream()
            .map(
                head ->
                    head.filter(HeadResponse::getIsCurrent)
                        .filter(this::hasClientConfiguration)
                        .map(PeerCaller::getHeight)
                        .orElse(-1L))
            .toList();
    long maxHeight = Collections.max(heights);
    return maxHeight < minHeight ? OptionalInt.empty() : OptionalInt.of(heights.indexOf(maxHeight));
  }

  private List<Optional<HeadResponse>> findHeads(List<NodeDefinition> nodes, long timeoutMs) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Optional<HeadResponse>>> heads =
          nodes.stream().map(node -> executor.submit(() -> findHead(node, timeoutMs))).toList();
      return heads.stream().map(PeerCaller::awaitResult).toList();
    }
  }

  private Optional<HeadResponse> findHead(NodeDefinition node, long timeoutMs) {
    try {
      HeadResponse head =
          requestHead(transport.getChannel(node.getId()), Duration.ofMillis(timeoutMs));
      long height = getHeight(head);
      if (head.getIsCurrent()
          && client.getConfiguration().getPeers(getOrganizationId()).contains(node)) {
        recordHeight(height);
      }
      return head.getCommitHash().size() > Hash.BYTES ? Optional.empty() : Optional.of(head);
    } catch (StatusRuntimeException | MalformedDataException | UnsupportedVersionException e) {
      return Optional.empty();
    }
  }

  void close() {
    isClosed.set(true);
    transport.close();
  }

  static HeadResponse requestHead(Channel channel, Duration timeout) {
    return DeliveryServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(timeout)
        .withMaxInboundMessageSize(MAX_HEAD_BYTES)
        .getHead(HeadRequest.getDefaultInstance());
  }

  static long getHeight(HeadResponse response) {
    return response.hasHead() ? BlockHeader.decode(response.getHead().getHeader()).height() : 0;
  }

  static InspectionServiceGrpc.InspectionServiceBlockingStub createStub(
      Channel channel, Duration timeout) {
    return InspectionServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeout);
  }

  static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (InterruptedException e) {
      throw handleInterrupt();
    }
  }

  static RuntimeException unwrapFailure(ExecutionException failure) {
    return failure.getCause() instanceof RuntimeException cause
        ? cause
        : new IllegalStateException(failure);
  }

  static LedgerException handleInterrupt() {
    Thread.currentThread().interrupt();
    return new LedgerException(ErrorCode.CLOSED, "the thread was interrupted");
  }

  static void sleepBeforeRetry() {
    try {
      Thread.sleep(RETRY_DELAY_MS);
    } catch (InterruptedException e) {
      throw handleInterrupt();
    }
  }
}
