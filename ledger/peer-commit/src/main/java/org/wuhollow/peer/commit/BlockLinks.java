package org.wuhollow.peer.commit;

import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.StoredBlock;

/** The hash links between stored blocks. */
public final class BlockLinks {
  private BlockLinks() {}

  public static Hash computeHash(StoredBlock block) {
    return BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader());
  }

  public static Hash getPreviousHash(StoredBlock block) {
    return BlockHeader.decode(block.getBlock().getSignedHeader().getHeader()).previousHash();
  }

  /** Requires that {@code next} follows {@code block}, which is at {@code height}. */
  public static void requireLink(long height, StoredBlock block, StoredBlock next)
      throws ChainMismatchException {
    if (!getPreviousHash(next).equals(computeHash(block))) {
      throw new ChainMismatchException(height);
    }
  }
}
