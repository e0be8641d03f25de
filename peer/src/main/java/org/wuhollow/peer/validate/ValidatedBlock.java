package org.wuhollow.peer.validate;

import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.protocol.StoredBlock;

/**
 * A block with its flags, ready to commit.
 *
 * @param transactions those that reached stage 2
 * @param changes the last change of each changed key
 */
public record ValidatedBlock(
    VerifiedBlock source,
    StoredBlock storedBlock,
    Hash commitHash,
    List<CommittedTransaction> transactions,
    List<StateChange> changes) {
  public long height() {
    return source.height();
  }
}
