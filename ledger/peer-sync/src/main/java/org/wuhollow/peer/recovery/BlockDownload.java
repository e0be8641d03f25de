package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;

/** Fetches stored blocks, flags included, that this peer does not validate itself. */
final class BlockDownload {
  private static final Duration SUMMARY_TIMEOUT = Duration.ofSeconds(30);
  private static final long PART_BYTES = 1 << 20;

  /** Receives verified blocks in ascending order. */
  @FunctionalInterface
  interface BlockConsumer {
    void acceptBlock(StoredBlock block) throws IOException, InterruptedException;
  }

  private record Confirmation(List<NodeDefinition> holders, List<BlockSummary> summaries) {}

  private record Part(long firstHeight, List<BlockSummary> summaries) {}

  private final PeerConnections connections;
  private final ConfigurationChain configurations;
  private final int windowParts;

  BlockDownload(PeerConnections connections, ConfigurationChain configurations, int windowParts) {
    this.windowParts = windowParts;
    this.connections = connections;
    this.configurations = configurations;
  }

  /** Fetches a range whose summaries enough organizations confirm. */
  void downloadRange(PeerSurvey survey, long firstHeight, long lastHeight, BlockConsumer consumer)
      throws IOException, InterruptedException {
    for (long height = firstHeight; height <= lastHeight; ) {
      Confirmation confirmation = confirmPrefix(survey, height, lastHeight).orElse(null);
      if (confirmation == null) {
        throw new SourcesUnavailableException(
            String.format(
                Locale.ROOT,
                "too few organizations confirm blocks %d to %d. Start the peers that hold them, or bring their archived segments online",
                height,
                lastHeight));
      }
      downloadBlocks(confirmation.holders(), height, confirmation.summaries(), consumer);
      height += confirmation.summaries().size();
    }
  }

  /** Returns the summary of the block at {@code height}, if enough organizations agree on it. */
  Optional<BlockSummary> findConfirmedSummary(PeerSurvey survey, long height)
      throws InterruptedException {
    return confirmPrefix(survey, height, height)
        .map(confirmation -> confirmation.summaries().getFirst());
  }

  /** Asks the usual candidates, and all peers if those do not suffice. */
  private Optional<Confirmation> confirmPrefix(PeerSurvey survey, long firstHeight, long lastHeight)
      throws InterruptedException {
    TrustRule rule = survey.createBlockRule();
    for (List<NodeDefinition> peers :
        Stream.of(survey.listCandidates(), survey.listAllPeers()).distinct().toList()) {
      List<NodeDefinition> holders = survey.findHolders(peers, firstHeight, lastHeight);
      if (rule.isSatisfiedBy(holders) || rule.isSatisfiedWithoutOwnOrganization(holders)) {
        List<BlockSummary> summaries = confirmSummaries(rule, holders, firstHeight, lastHeight);
        if (!summaries.isEmpty()) {
          return Optional.of(new Confirmation(holders, summaries));
        }
      }
    }
    return Optional.empty();
  }

  /** Fetches the blocks from {@code firstHeight} on that have the trusted {@code summaries}. */
  void downloadBlocks(
      Collection<NodeDefinition> sources,
      long firstHeight,
      List<BlockSummary> summaries,
      BlockConsumer consumer)
      throws IOException, InterruptedException {
    List<Part> parts = splitIntoParts(firstHeight, summaries);
    new ParallelDownload(connections, sources, windowParts)
        .<List<StoredBlock>>downloadParts(
            parts.size(),
            index -> stub -> readPart(stub, parts.get(index)),
            (_, blocks) -> {
              for (StoredBlock block : blocks) {
                consumer.acceptBlock(block);
              }
            });
  }

  /**
   * Asks as few peers as the rule needs, since each reads the blocks, and all if that fails.
   * Returns no summaries if too few agree.
   */
  private List<BlockSummary> confirmSummaries(
      TrustRule rule, List<NodeDefinition> holders, long firstHeight, long lastHeight)
      throws InterruptedException {
    BlockRange range = createRange(firstHeight, lastHeight);
    List<NodeDefinition> firstChoice =
        PeerSurvey.selectOnePerOrganization(
            holders.stream()
                .filter(peer -> !connections.hasFailedRecently(peer) && !connections.hasLied(peer))
                .toList(),
            rule.getMinOrganizationCount());
    for (List<NodeDefinition> peers : List.of(firstChoice, holders)) {
      Map<NodeDefinition, BlockSummaryList> answers =
          connections.callAll(
              peers,
              SUMMARY_TIMEOUT,
              stub -> stub.summarizeBlocks(range),
              partial -> findConfirmed(rule::isSatisfiedBy, partial).isPresent());
      // A peer of the own organization that answers has a veto. One that cannot is not waited for.
      boolean isOwnOrganizationSilent =
          peers.size() == holders.size()
              && answers.keySet().stream()
                  .noneMatch(peer -> peer.getOrganizationId() == rule.ownOrganizationId());
      BlockSummaryList confirmed =
          findConfirmed(
                  group ->
                      rule.isSatisfiedBy(group)
                          || (isOwnOrganizationSilent
                              && rule.isSatisfiedWithoutOwnOrganization(group)),
                  answers)
              .orElse(null);
      if (confirmed != null) {
        answers.forEach(
            (peer, answer) -> {
              if (!answer.equals(confirmed)) {
                connections.recordLie(peer, "it disputes the flags from block " + firstHeight);
              }
            });
        return confirmed.getSummariesList();
      }
    }
    return List.of();
  }

  private static Optional<BlockSummaryList> findConfirmed(
      Predicate<List<NodeDefinition>> areEnough, Map<NodeDefinition, BlockSummaryList> answers) {
    return answers.keySet().stream()
        .collect(Collectors.groupingBy(peer -> Objects.requireNonNull(answers.get(peer))))
        .entrySet()
        .stream()
        .filter(group -> group.getKey().getSummariesCount() > 0 && areEnough.test(group.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private List<StoredBlock> readPart(
      RecoveryServiceGrpc.RecoveryServiceBlockingStub stub, Part part) {
    int count = part.summaries().size();
    List<StoredBlock> blocks =
        stub.readBlocks(createRange(part.firstHeight(), part.firstHeight() + count - 1))
            .getBlocksList();
    if (blocks.size() != count) {
      throw new MalformedDataException("got " + blocks.size() + " blocks, expected " + count);
    }
    for (int i = 0; i < count; i++) {
      verifyBlock(blocks.get(i), part.firstHeight() + i, part.summaries().get(i));
    }
    return blocks;
  }

  private void verifyBlock(StoredBlock stored, long height, BlockSummary summary) {
    if (!BlockSummaries.summarize(stored).equals(summary)) {
      throw new MalformedDataException("block " + height + " differs from its confirmed summary");
    }
    SignedHeader signed = stored.getBlock().getSignedHeader();
    long configurationNumber = BlockHeader.decode(signed.getHeader()).configurationNumber();
    BlockHeader header =
        BlockVerifier.verifyHeader(configurations.getConfiguration(configurationNumber), signed);
    if (header.height() != height) {
      throw new MalformedDataException("got block " + header.height() + ", expected " + height);
    }
    BlockVerifier.verifyPayloads(header, stored.getBlock());
  }

  private static List<Part> splitIntoParts(long firstHeight, List<BlockSummary> summaries) {
    List<Part> parts = new ArrayList<>();
    int startIndex = 0;
    long partBytes = 0;
    for (int i = 0; i < summaries.size(); i++) {
      partBytes += BlockSummaries.estimateBytes(summaries.get(i));
      if (partBytes >= PART_BYTES || i == summaries.size() - 1) {
        parts.add(new Part(firstHeight + startIndex, summaries.subList(startIndex, i + 1)));
        startIndex = i + 1;
        partBytes = 0;
      }
    }
    return parts;
  }

  static BlockRange createRange(long firstHeight, long lastHeight) {
    return BlockRange.newBuilder().setFirstHeight(firstHeight).setLastHeight(lastHeight).build();
  }
}
