package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;

/**
 * Both validation stages on the calling thread: the reference for tests of the peer's validator. It
 * checks neither the hash chain nor orderer and client signatures, none of which affect a flag.
 */
public final class SequentialValidator {
  private final SignatureVerifier verifier;
  private final StatelessValidator statelessValidator;
  private final StatefulValidator statefulValidator;
  private Epoch epoch;
  private long horizon;

  /** Starts at height 0, and applies the changes of valid transactions to {@code state}. */
  public SequentialValidator(
      ByteString networkId, Configuration genesisConfiguration, ReplayState state) {
    verifier = new SignatureVerifier(networkId);
    statelessValidator = new StatelessValidator(networkId, verifier);
    statefulValidator = new StatefulValidator(networkId, state);
    epoch = new Epoch(genesisConfiguration, networkId);
  }

  /**
   * Validates the next block.
   *
   * @throws BadDataException if the header, a batch or a configuration update is invalid
   */
  public BlockVerdict validateBlock(Block block) {
    return validateBlock(block, _ -> {});
  }

  /** {@code listener} gets each transaction while the state is that right after it. */
  public BlockVerdict validateBlock(Block block, Consumer<ValidatedTransaction> listener) {
    Header header = Header.decode(block);
    horizon = epoch.computeHorizon(horizon, header.height());
    var context = new BlockContext(header, epoch, horizon);
    List<Candidate> candidates = List.of();
    if (header.isConfiguration()) {
      epoch = UpdateChecker.applyUpdate(epoch, header.height(), block.getPayloads(0), verifier);
    } else {
      candidates = statelessValidator.validateBatches(context, block.getPayloadsList());
    }
    return statefulValidator.commitBlock(
        context, statefulValidator.locateKeys(candidates), listener);
  }
}
