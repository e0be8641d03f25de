package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;

/**
 * Establishes the hashes of blocks whose signatures prove too little. A hash counts if so many
 * peers or current orderers report it that one of them is correct, or if the hash chain links it to
 * such a hash. One thread uses it.
 */
final class BlockConfirmer {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final ConfigurationLearner learner;
  private final HashChainWalker walker;
  private long firstHeight;

  /** The hashes of the blocks from {@link #firstHeight} on. */
  private List<Hash> confirmedHashes = List.of();

  BlockConfirmer(NodeContext context) {
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    learner = new ConfigurationLearner(context, connections, survey);
    walker = new HashChainWalker(connections);
  }

  void learnConfiguration(Predicate<SignedHeader> mayBeDiscarded) throws InterruptedException {
    try (connections) {
      learner.learnConfiguration(mayBeDiscarded);
    }
  }

  boolean confirmBlock(long height, Hash blockHash) throws InterruptedException {
    if (height < firstHeight || height - firstHeight >= confirmedHashes.size()) {
      try (connections) {
        List<Hash> peerHashes = fetchHashesOfPeers(height);
        confirmedHashes = peerHashes.isEmpty() ? fetchHashesOfOrderersChain(height) : peerHashes;
        firstHeight = height;
      }
    }
    if (confirmedHashes.isEmpty()) {
      Thread.sleep(RETRY_DELAY);
      return false;
    }
    return confirmedHashes.get((int) (height - firstHeight)).equals(blockHash);
  }

  private List<Hash> fetchHashesOfPeers(long height) throws InterruptedException {
    return fetchAgreedHashes(
        height,
        survey.describeLedgers(survey.listCandidates(), 0),
        lastHeight -> HashAgreement.createCall(BlockDownload.createRange(height, lastHeight)),
        survey.createBlockRule()::confirmsCopy);
  }

  /** Other nodes supply the part of the chain that the orderers have pruned. */
  private List<Hash> fetchHashesOfOrderersChain(long height) throws InterruptedException {
    NetworkConfiguration configuration = survey.getConfiguration();
    Map<NodeDefinition, LedgerDescription> ledgers =
        HeaderReader.readHeights(connections, configuration.getOrderers());
    List<Long> startHeights =
        ledgers.values().stream()
            .map(ledger -> Math.max(height, ledger.getFirstHeight()))
            .distinct()
            .sorted()
            .toList();
    for (long startHeight : startHeights) {
      if (startHeight > height && walker.hasConfirmedHashFrom(height)) {
        break;
      }
      List<Hash> hashes =
          fetchAgreedHashes(
              startHeight,
              ledgers,
              lastHeight -> createOrdererCall(startHeight, lastHeight),
              orderers ->
                  FinalityVerifier.judgeAttesters(
                          configuration, orderers.stream().map(NodeDefinition::getId).toList())
                      == Finality.QUORUM);
      if (hashes.isEmpty()) {
        continue;
      }
      if (startHeight == height) {
        return hashes;
      }
      walker.addConfirmedHash(startHeight, hashes.getFirst());
    }
    if (!walker.hasConfirmedHashFrom(height)) {
      return List.of();
    }
    ledgers.putAll(HeaderReader.readHeights(connections, survey.listAllPeers()));
    return walker.fetchHashes(height, ledgers);
  }

  private static PeerConnections.Call<Map<Long, Hash>> createOrdererCall(
      long height, long lastHeight) {
    long endHeight = height + Math.min(lastHeight - height, HeaderReader.MAX_RANGE_BLOCKS - 1);
    return stub -> {
      List<HeaderReader.Link> links =
          HeaderReader.createRangeCall(height, endHeight).callPeer(stub);
      return IntStream.range(0, links.size())
          .boxed()
          .collect(
              Collectors.toMap(index -> height + index, index -> links.get(index).blockHash()));
    };
  }

  /** {@code calls} takes the height of the called node. */
  private List<Hash> fetchAgreedHashes(
      long height,
      Map<NodeDefinition, LedgerDescription> ledgers,
      LongFunction<PeerConnections.Call<Map<Long, Hash>>> calls,
      Predicate<List<NodeDefinition>> includesCorrectNode)
      throws InterruptedException {
    List<NodeDefinition> holders = SnapshotHeights.listHolders(ledgers, height);
    if (!includesCorrectNode.test(holders)) {
      return List.of();
    }
    Map<NodeDefinition, Map<Long, Hash>> hashesByNode =
        connections.callEach(
            holders,
            TIMEOUT,
            node -> calls.apply(Objects.requireNonNull(ledgers.get(node)).getHeight()),
            answers ->
                HashAgreement.findAgreedHash(height, answers, includesCorrectNode).isPresent());
    List<Hash> agreedHashes = new ArrayList<>();
    while (true) {
      Optional<Hash> hash =
          HashAgreement.findAgreedHash(
              height + agreedHashes.size(), hashesByNode, includesCorrectNode);
      if (hash.isEmpty()) {
        return agreedHashes;
      }
      agreedHashes.add(hash.get());
    }
  }
}
