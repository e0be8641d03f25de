package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.transport.TransportLimits;

/** Has peers of several organizations hash their state at one height, until enough have signed. */
final class ManifestCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);

  /** Holds the summaries of the longest expiry window, and the chunk hashes of 32 GiB of state. */
  static final int MIN_MANIFEST_LIMIT_BYTES = 5 << 20;

  /**
   * Each lying organization makes this peer hold one manifest of its own. The limit excludes the
   * known configuration updates.
   */
  static final int MAX_MANIFEST_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 128,
          MIN_MANIFEST_LIMIT_BYTES,
          TransportLimits.MAX_RESPONSE_BYTES);

  /** A manifest that the trust rule accepts, and the peers that can serve its chunks. */
  record SignedManifest(SnapshotManifest manifest, List<NodeDefinition> signers) {}

  private record Activity(long hashedBytes, long changeNanos) {}

  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final Function<NetworkConfiguration, TrustRule> trustRules;
  private final NetworkConfiguration genesis;
  private final @Nullable SigningKey adminKey;
  private final SnapshotRange range;
  private final long height;
  private final int maxResponseBytes;
  private final Map<NodeDefinition, Activity> activityByPeer = new HashMap<>();
  private final Map<ByteString, List<NodeDefinition>> signersByManifest = new HashMap<>();

  /** With an {@code adminKey} of the own organization, no peer of that organization has to sign. */
  ManifestCollector(
      PeerConnections connections,
      PeerSurvey survey,
      Function<NetworkConfiguration, TrustRule> trustRules,
      NetworkConfiguration genesis,
      @Nullable SigningKey adminKey,
      SnapshotRange range) {
    this.connections = connections;
    this.survey = survey;
    this.trustRules = trustRules;
    this.genesis = genesis;
    this.adminKey = adminKey;
    this.range = range;
    height = range.getHeight();
    long updateBytes =
        survey.getConfiguration().listUpdates().stream()
            .mapToLong(SignedConfigurationUpdate::getSerializedSize)
            .sum();
    maxResponseBytes =
        (int) Math.min(MAX_MANIFEST_BYTES + updateBytes, TransportLimits.MAX_RESPONSE_BYTES);
  }

  /** {@code onProgress} gets the median of the bytes that the unfinished peers have hashed. */
  SignedManifest collectManifest(
      List<NodeDefinition> peers, SigningDeadline deadline, LongConsumer onProgress)
      throws SourcesUnavailableException, InterruptedException {
    long startNanos = System.nanoTime();
    peers.forEach(peer -> activityByPeer.put(peer, new Activity(0, startNanos)));
    while (true) {
      pollPeers();
      for (Map.Entry<ByteString, List<NodeDefinition>> entry : signersByManifest.entrySet()) {
        if (isTrusted(survey.getConfiguration(), entry.getValue())) {
          return acceptManifest(entry.getKey(), entry.getValue());
        }
      }
      if (activityByPeer.isEmpty() || !canReachTrust()) {
        break;
      }
      if (signersByManifest.values().stream().anyMatch(this::includesCorrectSigner)) {
        deadline.recordCorrectSignature();
      }
      if (deadline.isExpired()) {
        activityByPeer
            .keySet()
            .forEach(
                peer ->
                    connections.recordFailure(
                        peer, "its snapshot at height " + height + " timed out"));
        break;
      }
      long[] hashedBytes =
          activityByPeer.values().stream().mapToLong(Activity::hashedBytes).sorted().toArray();
      onProgress.accept(hashedBytes[hashedBytes.length / 2]);
      Thread.sleep(POLL_INTERVAL);
    }
    avoidMinoritySigners();
    throw new SourcesUnavailableException(
        "too few organizations signed one snapshot at height " + height);
  }

  /** Returns whether one manifest would be trusted if all unfinished peers signed it. */
  private boolean canReachTrust() {
    return Stream.concat(Stream.of(List.<NodeDefinition>of()), signersByManifest.values().stream())
        .map(signers -> Stream.concat(signers.stream(), activityByPeer.keySet().stream()).toList())
        .anyMatch(signers -> isTrusted(survey.getConfiguration(), signers));
  }

  /** The signers belong to different organizations. */
  private boolean includesCorrectSigner(List<NodeDefinition> signers) {
    TrustRule rule = trustRules.apply(survey.getConfiguration());
    return signers.size() >= rule.getMinOrganizationCount()
        || signers.stream().anyMatch(peer -> peer.getOrganizationId() == rule.ownOrganizationId());
  }

  private List<NodeDefinition> listRemainingPeers() {
    List<NodeDefinition> peers = new ArrayList<>(activityByPeer.keySet());
    signersByManifest.values().forEach(peers::addAll);
    return peers;
  }

  /** Peers that have signed are asked too, so that they keep their snapshot. */
  private void pollPeers() throws InterruptedException {

    var request = PrepareSnapshotRequest.newBuilder().setSnapshot(range).build();
    Map<NodeDefinition, PrepareSnapshotResponse> answers =
        connections.callAll(
            listRemainingPeers(),
            CALL_TIMEOUT,
            stub -> stub.withMaxInboundMessageSize(maxResponseBytes).prepareSnapshot(request),
            _ -> false);
    Map.copyOf(activityByPeer)
        .forEach((peer, activity) -> recordAnswer(peer, activity, answers.get(peer)));
  }

  private void recordAnswer(
      NodeDefinition peer, Activity activity, @Nullable PrepareSnapshotResponse answer) {
    if (answer == null) {
      activityByPeer.remove(peer);
    } else if (!answer.getManifest().isEmpty()) {
      activityByPeer.remove(peer);
      if (isSignedBy(peer, answer)) {
        signersByManifest.computeIfAbsent(answer.getManifest(), _ -> new ArrayList<>()).add(peer);
      } else {
        connections.recordLie(peer, "its signature of the manifest is wrong");
      }
    } else if (answer.getHashedBytes() > activity.hashedBytes()) {
      activityByPeer.put(peer, new Activity(answer.getHashedBytes(), System.nanoTime()));
    } else if (System.nanoTime() - activity.changeNanos() > STALL_TIMEOUT.toNanos()) {
      activityByPeer.remove(peer);
      connections.recordFailure(peer, "its snapshot at height " + height + " makes no progress");
    }
  }

  private boolean isSignedBy(NodeDefinition peer, PrepareSnapshotResponse answer) {
    NetworkConfiguration configuration = survey.getConfiguration();
    return peer.equals(configuration.findPeer(peer.getId()))
        && configuration
            .getNodeKey(peer.getId())
            .verify(
                SignatureDomain.SNAPSHOT,
                genesis.getNetworkId(),
                answer.getManifest(),
                answer.getSignature());
  }

  /** Counts only the signers that are peers of {@code configuration}, with the same key. */
  private boolean isTrusted(NetworkConfiguration configuration, List<NodeDefinition> signers) {
    Set<Integer> organizationIds = new HashSet<>();
    signers.stream()
        .filter(peer -> peer.equals(configuration.findPeer(peer.getId())))
        .forEach(peer -> organizationIds.add(peer.getOrganizationId()));
    Organization own = configuration.findOrganization(survey.getOwnOrganizationId());
    TrustRule rule = trustRules.apply(configuration);
    if (adminKey != null
        && own != null
        && own.getAdminKeysList().contains(adminKey.getVerifyingKey().getBytes())) {
      // The admin has verified nothing, and so is no signer.
      rule = new TrustRule(rule.countedIds(), own.getId(), false);
    }
    return rule.isSatisfiedByOrganizations(organizationIds);
  }

  private SignedManifest acceptManifest(ByteString bytes, List<NodeDefinition> signers)
      throws SourcesUnavailableException {
    try {
      SnapshotManifest manifest = SnapshotManifest.parseFrom(bytes);
      if (manifest.getFormatVersion() != PinnedSnapshot.FORMAT_VERSION
          || !SnapshotHeights.getRange(manifest).equals(range)
          || manifest.getWindowBlocksCount() > height
          || !isTrusted(ConfigurationChain.of(genesis, manifest).getLatest(), signers)) {
        throw new MalformedDataException("it has another version, height or set of signers");
      }
      signersByManifest.values().stream()
          .flatMap(List::stream)
          .filter(peer -> !signers.contains(peer))
          .forEach(peer -> connections.recordLie(peer, "it signed another manifest"));
      return new SignedManifest(manifest, signers);
    } catch (IOException | MalformedDataException | ConfigurationException e) {
      throw new SourcesUnavailableException(
          String.format(
              Locale.ROOT, "the manifest at height %d is unusable: %s", height, e.getMessage()));
    }
  }

  /** Makes the next attempt prefer other peers to those that disagreed with the most. */
  private void avoidMinoritySigners() {
    int maxCount = signersByManifest.values().stream().mapToInt(List::size).max().orElse(0);
    signersByManifest.values().stream()
        .filter(signers -> signers.size() < maxCount)
        .flatMap(List::stream)
        .forEach(peer -> connections.recordFailure(peer, "it signed another manifest than most"));
  }
}
