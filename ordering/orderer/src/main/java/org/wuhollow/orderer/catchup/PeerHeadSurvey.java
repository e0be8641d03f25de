package org.wuhollow.orderer.catchup;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;

/**
 * Asks every peer for its highest final header, until it has answered once. It trusts signatures,
 * so a peer can withhold a block but cannot invent one. A peer whose head is of a configuration
 * that it does not supply has not answered, but counts as ahead, since its blocks contain the
 * updates.
 */
public final class PeerHeadSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(PeerHeadSurvey.class);

  /** Bounds the verification that a peer can cause with invalid answers. */
  static final long PENALTY_MS = 10_000;

  private static final long RETRY_DELAY_MS = 400;
  private static final long REPEAT_INTERVAL_MS = 30_000;

  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final PeerLedgerClient client;
  private final Supplier<NetworkConfiguration> latestConfiguration;
  private final Consumer<NetworkConfiguration> onConfiguration;
  private final NavigableMap<Integer, Long> heightsByPeer = new TreeMap<>();
  private final NavigableMap<Integer, Long> configurationNumbersByPeer = new TreeMap<>();
  private final Set<Integer> answeredIds = new HashSet<>();
  private final Set<Integer> askedIds = new HashSet<>();

  /** The peers whose heads {@link #discardedChain} contains. Only an update can still count. */
  private final Set<Integer> earlyUpdatePeerIds = new HashSet<>();

  private final Set<Integer> discardedHeadPeerIds = new HashSet<>();

  /** The headers with which {@link #acceptLaterHeaders} last raised the highest head. */
  private List<SignedHeader> laterHeaders = List.of();

  private DiscardedChain discardedChain = DiscardedChain.NONE;
  private ChainTip highestHead;
  private long highestHeadEpoch;
  private long lastUpdateHeight;
  private long repeatTimeMs = Long.MAX_VALUE;
  private long startTimeMs;
  private long firstTimedEpoch = Long.MAX_VALUE;
  private long discardTimeMs = Long.MIN_VALUE;

  /**
   * {@code latestConfiguration} can be ahead of the store. {@code onConfiguration} gets each
   * configuration that a peer's head shows to be in force.
   */
  public PeerHeadSurvey(
      OrdererEnvironment environment,
      BlockStore store,
      PeerLedgerClient client,
      Supplier<NetworkConfiguration> latestConfiguration,
      Consumer<NetworkConfiguration> onConfiguration) {
    this.latestConfiguration = latestConfiguration;
    this.onConfiguration = onConfiguration;
    this.environment = environment;
    this.store = store;
    this.client = client;
    highestHead = store.getTip();
  }

  public void setDiscardedChain(DiscardedChain chain) {
    discardedChain = chain;
  }

  /**
   * An update of earlier rules repeats the previous block's time, also long after a stop. {@code
   * known} can show the rules version that an emptied orderer's own configurations lack.
   */
  boolean isDiscarded(BlockHeader header, NetworkConfiguration known) {
    return discardedChain.containsBlock(header.height(), header.timeMs())
        && (header.kind() != BlockHeader.Kind.CONFIGURATION
            || header.configurationNumber() >= findFirstTimedEpoch()
            || (header.configurationNumber() >= known.getNumber()
                && known.hasFeature(RulesFeature.TIMED_UPDATES)));
  }

  /**
   * A head that is an early update can be of either chain, and the chains can differ from any
   * height on. So its peer supplies only what the kept chain could have added without a later time:
   * updates above the kept height, once the head's rules version is verified.
   */
  boolean acceptsBlock(int peerId, Block block) {
    if (!earlyUpdatePeerIds.contains(peerId)) {
      return true;
    }
    try {
      BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
      return answeredIds.contains(peerId)
          && header.kind() == BlockHeader.Kind.CONFIGURATION
          && header.height() > discardedChain.keptHeight();
    } catch (MalformedDataException | UnsupportedVersionException e) {
      return false;
    }
  }

  /** Returns the first known epoch whose update has its own time. An emptied store lacks it. */
  private long findFirstTimedEpoch() {
    NetworkConfiguration latest = getLatestConfiguration();
    if (firstTimedEpoch == Long.MAX_VALUE && latest.hasFeature(RulesFeature.TIMED_UPDATES)) {
      NetworkConfiguration configuration = environment.genesisConfiguration();
      for (SignedConfigurationUpdate update : latest.listUpdates()) {
        if (!configuration.hasFeature(RulesFeature.TIMED_UPDATES)) {
          configuration = configuration.applyUpdate(update);
        }
      }
      firstTimedEpoch = configuration.getNumber();
    }
    return firstTimedEpoch;
  }

  /**
   * Returns the height that the orderer must hold before it votes. A kept height that is too low
   * hides every peer's head, and then ends in a wait instead of a second chain.
   */
  public long getRequiredHeight() {
    return Math.max(highestHead.height(), discardedChain.keptHeight());
  }

  /**
   * Until the kept chain has its next block, peers that know of no discard can commit a discarded
   * chain that extends it. Once most members have, a block of this orderer would halt them all, so
   * it drops the record. Only for an orderer that is current.
   */
  public void dropRecordIfChainIsAdopted() {
    if (discardedHeadPeerIds.isEmpty() || store.getHeight() != discardedChain.keptHeight()) {
      return;
    }
    restartSurvey();
    List<NodeDefinition> peers = store.getConfigurations().getCurrent().getPeers();
    long adoptingCount =
        countOrganizations(
            peers.stream().filter(peer -> discardedHeadPeerIds.contains(peer.getId())));
    if (2 * adoptingCount > countOrganizations(peers.stream())) {
      LOG.warn(
          "Ignoring the file {}: the peers of {} organizations have committed that chain",
          DiscardedChain.FILE_NAME,
          adoptingCount);
      discardedChain = DiscardedChain.NONE;
      discardedHeadPeerIds.clear();
      earlyUpdatePeerIds.clear();
      askedIds.clear();
    }
  }

  private static long countOrganizations(Stream<NodeDefinition> peers) {
    return peers.map(NodeDefinition::getOrganizationId).distinct().count();
  }

  /** Must be called once the orderer accepts announcements. */
  public void start() {
    startTimeMs = environment.scheduler().getMonotonicTimeMs();
  }

  /** Returns for how long a peer that this orderer does not know could announce its update. */
  public long getRunTimeMs() {
    return environment.scheduler().getMonotonicTimeMs() - startTimeMs;
  }

  /** Returns whether an update was ordered whose block the store lacks. */
  public boolean hasMissedUpdate() {
    return latestConfiguration.get().getNumber()
        > store.getConfigurations().getCurrent().getNumber();
  }

  /** Asks the peers whose answers are missing. */
  public void sendQuestions() {
    for (int peerId : listSilentPeerIds()) {
      if (askedIds.add(peerId)) {
        client.fetchHead(peerId, response -> acceptResponse(peerId, response));
      }
    }
  }

  /**
   * Asks again if the highest head may be a forged block of an epoch that has ended below it. The
   * new epoch's keys then verify the later headers, whose peer may not be able to show them again.
   */
  public void discardHeadOfEndedEpoch() {
    List<SignedHeader> headers = laterHeaders;
    if (highestHead.height() > store.getHeight()
        && highestHeadEpoch < store.getConfigurations().getCurrent().getNumber()) {
      discardHeads();
      restartSurvey();
    }
    acceptLaterHeaders(headers, getLatestConfiguration());
  }

  private NetworkConfiguration getLatestConfiguration() {
    return hasMissedUpdate() ? latestConfiguration.get() : store.getConfigurations().getCurrent();
  }

  /** Returns whether a peer that this orderer cannot ask may still show a discarded head again. */
  public boolean hasDiscardedHeadWithin(long durationMs) {
    return discardTimeMs > environment.scheduler().getMonotonicTimeMs() - durationMs;
  }

  /** Returns whether the highest head is from a peer that this orderer's configurations lack. */
  public boolean isUnknownPeerAhead() {
    return highestHead.height() > store.getHeight()
        && !hasMissedUpdate()
        && listPeerIdsAhead().isEmpty();
  }

  /** Gives up the blocks of the peers that do not answer again. */
  public void discardHeads() {
    if (highestHead.height() > store.getHeight()) {
      discardTimeMs = environment.scheduler().getMonotonicTimeMs();
    }
    heightsByPeer.clear();
    laterHeaders = List.of();
    // A penalty or a pending call could outlast the time that the peers get to answer again.
    askedIds.clear();
    highestHead = store.getTip();
  }

  /** Makes every peer answer again. */
  public void restartSurvey() {
    answeredIds.clear();
  }

  /**
   * Restarts the survey periodically if {@code isWaiting}, since the peers can get further blocks.
   */
  public void repeatSurveyDuringWait(boolean isWaiting) {
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    if (nowMs >= repeatTimeMs) {
      restartSurvey();
      repeatTimeMs = Long.MAX_VALUE;
    }
    repeatTimeMs = isWaiting ? Math.min(repeatTimeMs, nowMs + REPEAT_INTERVAL_MS) : Long.MAX_VALUE;
  }

  /** Returns the highest block of any peer, or the store's head at the start if that is higher. */
  public ChainTip getHighestHead() {
    return highestHead;
  }

  /** Includes the peers that a missed update has added, which can be the only ones with blocks. */
  public List<Integer> listSilentPeerIds() {
    return Stream.concat(
            store.getConfigurations().getCurrent().getPeers().stream(),
            hasMissedUpdate() ? latestConfiguration.get().getPeers().stream() : Stream.empty())
        .map(NodeDefinition::getId)
        .filter(id -> !answeredIds.contains(id))
        .distinct()
        .toList();
  }

  /**
   * Returns the peers that claim to know an update whose block the store lacks. The claim has no
   * proof, so it may only cause a wait that the peer's silence would cause too.
   */
  public List<Integer> listPeerIdsWithLaterUpdate() {
    NetworkConfiguration current = store.getConfigurations().getCurrent();
    return configurationNumbersByPeer.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() > current.getNumber() && current.findPeer(entry.getKey()) != null)
        .map(Map.Entry::getKey)
        .toList();
  }

  public boolean hasHalfOfEachOrganizationAnswered() {
    return store.getConfigurations().getCurrent().getPeers().stream()
        .collect(
            Collectors.groupingBy(
                NodeDefinition::getOrganizationId,
                Collectors.averagingInt(peer -> answeredIds.contains(peer.getId()) ? 1 : 0)))
        .values()
        .stream()
        .allMatch(answeredShare -> answeredShare >= 0.5);
  }

  /** Returns the peers whose heads, verified or not, are above the store's, in ascending order. */
  public List<Integer> listPeerIdsAhead() {
    return heightsByPeer.entrySet().stream()
        .filter(entry -> entry.getValue() > store.getHeight())
        .map(Map.Entry::getKey)
        .toList();
  }

  long getHeight(int peerId) {
    return heightsByPeer.getOrDefault(peerId, 0L);
  }

  private void acceptResponse(int peerId, @Nullable HeadResponse response) {
    if (response == null) {
      askAgainAfter(peerId, RETRY_DELAY_MS);
      return;
    }
    configurationNumbersByPeer.put(peerId, response.getKnownConfigurationNumber());
    heightsByPeer.remove(peerId);
    earlyUpdatePeerIds.remove(peerId);
    discardedHeadPeerIds.remove(peerId);
    if (response.hasHead()) {
      verifyHead(peerId, response.getHead(), store.getConfigurations().getCurrent(), List.of());
    } else {
      recordAnswer(peerId, 0);
    }
  }

  /** Applies {@code updates} to {@code known}, and fetches more until they reach the head. */
  private void verifyHead(
      int peerId, SignedHeader head, NetworkConfiguration known, List<ByteString> updates) {
    try {
      NetworkConfiguration configuration = known;
      BlockHeader header = BlockHeader.decode(head.getHeader());
      for (ByteString update : updates) {
        if (configuration.getNumber() < header.configurationNumber()) {
          configuration = configuration.applyUpdate(update);
        }
      }
      if (discardedChain.containsBlock(header.height(), header.timeMs())) {
        earlyUpdatePeerIds.add(peerId);
      }
      if (isDiscarded(header, configuration)) {
        LOG.warn("Ignoring block {} of peer {}: its chain is discarded", header.height(), peerId);
        discardedHeadPeerIds.add(peerId);
        configurationNumbersByPeer.remove(peerId);
        heightsByPeer.remove(peerId);
        // It counts as silent, since a value from before the stop can be decided after it.
        askAgainAfter(peerId, PENALTY_MS);
        return;
      }
      if (header.height() <= store.getHeight()) {
        recordAnswer(peerId, header.height());
      } else if (configuration.getNumber() < header.configurationNumber()) {
        heightsByPeer.put(peerId, header.height());
        // The peer's updates can still show that an early update is discarded.
        if (!earlyUpdatePeerIds.contains(peerId)) {
          acceptLaterHeaders(List.of(head), configuration);
        }
        fetchUpdates(peerId, head, configuration);
      } else {
        environment.signer().verifyFinalHeader(configuration, head);
        raiseHighestHead(head, configuration.getNumber());
        // Also for a lower head: the highest can be a forged one of an earlier configuration.
        onConfiguration.accept(configuration);
        if (header.kind() == BlockHeader.Kind.CONFIGURATION) {
          fetchUpdateOfHead(peerId, header, configuration);
        }
        recordAnswer(peerId, header.height());
      }
    } catch (MalformedDataException | ConfigurationException | UnsupportedVersionException e) {
      LOG.warn("Cannot verify the head of peer {}: {}", peerId, e.getMessage());
      askAgainAfter(peerId, PENALTY_MS);
    }
  }

  /**
   * Takes each header of {@code known} or of a later configuration, if more orderers of {@code
   * known} have signed it than can lie. A correct orderer has then decided that block. Every one of
   * {@code headers} must be decodable.
   */
  void acceptLaterHeaders(List<SignedHeader> headers, NetworkConfiguration known) {
    for (SignedHeader head : headers) {
      BlockHeader header = BlockHeader.decode(head.getHeader());
      if (header.height() > Math.max(highestHead.height(), store.getHeight())
          && header.configurationNumber() >= known.getNumber()
          && !isDiscarded(header, known)
          && countSigners(head, known) >= known.getHeaderSignatureThreshold()) {
        raiseHighestHead(head, known.getNumber());
        laterHeaders = headers;
      }
    }
  }

  /** Verifies at most one signature for each orderer of {@code configuration}. */
  private long countSigners(SignedHeader head, NetworkConfiguration configuration) {
    ByteString blockHash = BlockHeader.computeHash(head.getHeader()).toByteString();
    Set<Integer> signerIds = new HashSet<>();
    return head.getSignaturesList().stream()
        .filter(
            signature ->
                signerIds.add(signature.getNodeId())
                    && environment
                        .signer()
                        .verify(
                            configuration,
                            signature.getNodeId(),
                            SignatureDomain.BLOCK_HEADER,
                            blockHash,
                            signature.getSignature()))
        .count();
  }

  /** The orderers of {@code signerEpoch} must have signed {@code head}. */
  void raiseHighestHead(SignedHeader head, long signerEpoch) {
    long height = BlockHeader.decode(head.getHeader()).height();
    if (height > highestHead.height()
        || (height == highestHead.height() && signerEpoch > highestHeadEpoch)) {
      highestHead = ChainTip.ofHeader(head.getHeader());
      highestHeadEpoch = signerEpoch;
    }
  }

  private void fetchUpdates(int peerId, SignedHeader head, NetworkConfiguration known) {
    client.fetchUpdates(
        peerId,
        known.getNumber(),
        response -> {
          // A running peer that counted as silent would lose its blocks to a vouch.
          List<ByteString> updates =
              response == null || response.getUpdatesCount() == 0
                  ? listOwnUpdatesAfter(known)
                  : response.getUpdatesList();
          if (updates.isEmpty()) {
            if (earlyUpdatePeerIds.contains(peerId)) {
              acceptLaterHeaders(List.of(head), known);
            }
            askAgainAfter(peerId, RETRY_DELAY_MS);
          } else {
            verifyHead(peerId, head, known, updates);
          }
        });
  }

  private List<ByteString> listOwnUpdatesAfter(NetworkConfiguration known) {
    return latestConfiguration.get().listUpdates().stream()
        .skip(known.getNumber())
        .map(SignedConfigurationUpdate::toByteString)
        .toList();
  }

  private void fetchUpdateOfHead(int peerId, BlockHeader header, NetworkConfiguration previous) {
    client.fetchUpdates(
        peerId,
        previous.getNumber(),
        response -> {
          if (response == null
              || response.getUpdatesCount() == 0
              || header.height() <= lastUpdateHeight) {
            return;
          }
          ByteString update = response.getUpdates(0);
          if (header.payloadDigests().contains(BlockHeader.computePayloadDigest(update))) {
            lastUpdateHeight = header.height();
            onConfiguration.accept(previous.applyUpdate(update));
          }
        });
  }

  private void askAgainAfter(int peerId, long delayMs) {
    environment.scheduler().schedule(delayMs, () -> askedIds.remove(peerId));
  }

  private void recordAnswer(int peerId, long height) {
    askedIds.remove(peerId);
    answeredIds.add(peerId);
    heightsByPeer.put(peerId, height);
  }
}
