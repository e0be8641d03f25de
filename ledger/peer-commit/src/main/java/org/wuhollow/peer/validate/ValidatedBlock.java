package org.wuhollow.peer.validate;

import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.protocol.StoredBlock;

/**
 * A block with its flags, ready to commit.
 *
 * @param committed what listeners get after the commit
 * @param changes the last change of each changed key; reused after the block's commit
 */
public record ValidatedBlock(
    VerifiedBlock source, CommittedBlock committed, Hash commitHash, ChangeBatch changes) {
  public long height() {
    return source.height();
  }

  public StoredBlock storedBlock() {
    return committed.storedBlock();
  }
}
