package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

/**
 * Follows the chain of final blocks. It applies configuration updates itself, since they need no
 * state, so every later stage gets a block together with its configuration and none has to wait.
 * One thread calls {@link #verifyNextBlock}; the other methods are thread-safe.
 */
public final class ChainVerifier {
  /** What another node's head proves. */
  public sealed interface HeadVerdict {}

  /** A final block exists at {@code height}. */
  public record FinalHead(long height) implements HeadVerdict {}

  /** The head claims a configuration that this verifier has not reached, and proves nothing. */
  public record LaterConfigurationHead() implements HeadVerdict {}

  /** The head is malformed or lacks the signatures. */
  public record InvalidHead() implements HeadVerdict {}

  private record Tip(long height, Hash blockHash, NetworkConfiguration configuration) {}

  private volatile Tip tip;

  /** Continues after the given block, with the configuration in force after it. */
  public ChainVerifier(long height, Hash blockHash, NetworkConfiguration configuration) {
    tip = new Tip(height, blockHash, configuration);
  }

  public long getHeight() {
    return tip.height();
  }

  public NetworkConfiguration getConfiguration() {
    return tip.configuration();
  }

  /** Advances the chain by {@code block}, or throws and changes nothing. */
  public VerifiedBlock verifyNextBlock(Block block) throws InvalidBlockException {
    Tip previous = tip;
    NetworkConfiguration configuration = previous.configuration();
    long height = previous.height() + 1;
    try {
      BlockHeader header =
          BlockVerifier.verifyBlock(configuration, block, height, previous.blockHash());
      boolean isUpdate = header.kind() == BlockHeader.Kind.CONFIGURATION;
      VerifiedBlock verified =
          new VerifiedBlock(
              height,
              header.timeMs(),
              BlockHeader.computeHash(block.getSignedHeader().getHeader()),
              block,
              isUpdate ? List.of() : listBundles(block),
              configuration,
              isUpdate ? configuration.applyUpdate(block.getPayloads(0)) : configuration,
              /* hasValidEndorsements= */ false);
      tip = new Tip(height, verified.blockHash(), verified.nextConfiguration());
      return verified;
    } catch (MalformedDataException | ConfigurationException e) {
      throw new InvalidBlockException(e);
    }
  }

  /** Returns whether {@code block} is final, whole and the successor of this chain's last block. */
  public boolean isNextBlock(Block block) {
    Tip current = tip;
    try {
      BlockVerifier.verifyBlock(
          current.configuration(), block, current.height() + 1, current.blockHash());
      return true;
    } catch (MalformedDataException | UnsupportedVersionException e) {
      return false;
    }
  }

  /** Checks signatures only if the head is above this chain's, so most calls cost none. */
  public HeadVerdict verifyHead(SignedHeader head) {
    Tip current = tip;
    try {
      BlockHeader header = BlockHeader.decode(head.getHeader());
      if (header.height() > current.height()) {
        if (header.configurationNumber() > current.configuration().getNumber()) {
          return new LaterConfigurationHead();
        }
        BlockVerifier.verifyHeader(current.configuration(), head);
      }
      return new FinalHead(header.height());
    } catch (MalformedDataException e) {
      return new InvalidHead();
    }
  }

  private static List<ByteString> listBundles(Block block) {
    List<ByteString> bundles = new ArrayList<>();
    long transactionCount = 0;
    for (ByteString batch : block.getPayloadsList()) {
      for (ByteString bundle : Batches.decode(batch)) {
        bundles.add(bundle);
        transactionCount += Bundle.readTransactionCount(bundle);
      }
    }
    if (transactionCount > Bundle.MAX_TRANSACTIONS) {
      throw new MalformedDataException("the block declares " + transactionCount + " transactions");
    }
    return bundles;
  }
}
