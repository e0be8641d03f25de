package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.snapshot.RecoveryService;
import org.wuhollow.peer.sync.HistorySource;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;

/** Fetches stripes of blocks from several peers at once. Their flags are ignored. */
final class StripedReplay implements HistorySource {
  private static final Logger LOG = LoggerFactory.getLogger(StripedReplay.class);
  private static final int MAX_STRIPES_PER_ROUND = 128;
  private static final int MAX_STRIPE_BLOCKS = 64;
  private static final long STRIPE_BYTES = 512 << 10;
  private static final int INITIAL_WINDOW_PARTS = 2;

  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final BlockConfirmer confirmer;
  private final Semaphore replayPermit;
  private int stripeBlockCount = 2;
  private boolean isRefused;

  /** Each stripe waits for the permit of {@code replayPermit}, so its holder pauses the replay. */
  StripedReplay(NodeContext context, Semaphore replayPermit) {
    this.replayPermit = replayPermit;
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    confirmer = new BlockConfirmer(context);
  }

  @Override
  public void learnConfiguration(Predicate<SignedHeader> mayBeDiscarded)
      throws InterruptedException {
    confirmer.learnConfiguration(mayBeDiscarded);
  }

  @Override
  public boolean confirmBlock(long height, Hash blockHash) throws InterruptedException {
    return confirmer.confirmBlock(height, blockHash);
  }

  @Override
  public void replayBlocks(ChainVerifier chain, long lastHeight, BlockAcceptor acceptor)
      throws InterruptedException {
    isRefused = false;
    try (connections) {
      List<NodeDefinition> sources = survey.findReplaySources(chain.getHeight() + 1, lastHeight);
      LOG.info(
          "Replaying blocks {} to {} from {} peers",
          chain.getHeight() + 1,
          lastHeight,
          sources.size());
      var download =
          new ParallelDownload(
              connections, sources, INITIAL_WINDOW_PARTS, ParallelDownload.CATCH_UP_WINDOW_PARTS);
      while (!isRefused && chain.getHeight() < lastHeight) {
        try {
          replayRound(download, chain, lastHeight, acceptor);
        } catch (MalformedDataException sourceWasDropped) {
          // The next round uses the other sources.
        }
      }
    } catch (IOException e) {
      LOG.info("The replay continues from one source: {}", e.getMessage());
    }
  }

  /** A stripe that its source cut short leaves a gap, from which the next round starts. */
  private void replayRound(
      ParallelDownload download, ChainVerifier chain, long lastHeight, BlockAcceptor acceptor)
      throws IOException, InterruptedException {
    long firstHeight = chain.getHeight() + 1;
    long blockCount = stripeBlockCount;
    AtomicLong maxBlockBytes = new AtomicLong(1);
    download.<List<Block>>downloadParts(
        (int)
            Math.min(MAX_STRIPES_PER_ROUND, Math.ceilDiv(lastHeight - firstHeight + 1, blockCount)),
        index -> {
          long height = firstHeight + index * blockCount;
          BlockRange range =
              BlockDownload.createRange(height, Math.min(lastHeight, height + blockCount - 1));
          return stub -> verifyStripe(range, stub.readBlocks(range).getBlocksList());
        },
        (index, blocks) -> {
          replayPermit.acquire();
          replayPermit.release();
          if (chain.getHeight() + 1 == firstHeight + index * blockCount) {
            for (Block block : blocks) {
              maxBlockBytes.accumulateAndGet(block.getSerializedSize(), Math::max);
              isRefused = isRefused || !acceptBlock(chain, block, acceptor);
            }
          }
        });
    stripeBlockCount = Math.clamp(STRIPE_BYTES / maxBlockBytes.get(), 1, MAX_STRIPE_BLOCKS);
  }

  /** The acceptor verifies the block. Only a refused one is verified here, to blame its source. */
  private static boolean acceptBlock(ChainVerifier chain, Block block, BlockAcceptor acceptor)
      throws InterruptedException {
    NetworkConfiguration configuration = chain.getConfiguration();
    if (acceptor.acceptBlock(block)) {
      return true;
    }
    BlockVerifier.verifyPayloads(
        BlockVerifier.verifyHeader(configuration, block.getSignedHeader()), block);
    return false;
  }

  /** Checks only the heights and the length of {@code stripe}. */
  static List<Block> verifyStripe(BlockRange range, List<StoredBlock> stripe) {
    long height = range.getFirstHeight();
    long sizeBytes = 0;
    for (StoredBlock stored : stripe) {
      BlockHeader header = BlockHeader.decode(stored.getBlock().getSignedHeader().getHeader());
      if (header.height() != height++) {
        throw new MalformedDataException("block " + header.height() + " is out of order");
      }
      sizeBytes += BlockSummaries.estimateBytes(BlockSummaries.summarize(stored));
    }
    if (height != range.getLastHeight() + 1
        && (height > range.getLastHeight()
            || sizeBytes < RecoveryService.MAX_BLOCK_RESPONSE_BYTES)) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT, "its blocks end at %d, expected %d", height - 1, range.getLastHeight()));
    }
    return stripe.stream().map(StoredBlock::getBlock).toList();
  }
}
