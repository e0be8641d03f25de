package org.wuhollow.core.crypto;

import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.codec.ByteWriter;

/** A binary hash tree over leaves that are already hashed in a domain of their own. */
public final class MerkleTree {
  /** Level 0 holds the leaves and the last level the root. */
  private final List<List<Hash>> levels = new ArrayList<>();

  public MerkleTree(List<Hash> leaves) {
    if (leaves.isEmpty() || leaves.size() > MerkleProof.MAX_LEAF_COUNT) {
      throw new IllegalArgumentException("leaf count is out of range: " + leaves.size());
    }
    levels.add(List.copyOf(leaves));
    while (levels.getLast().size() > 1) {
      List<Hash> children = levels.getLast();
      List<Hash> parents = new ArrayList<>();
      for (int i = 0; i < children.size(); i += 2) {
        parents.add(
            i + 1 < children.size()
                ? hashChildren(children.get(i), children.get(i + 1))
                : children.get(i));
      }
      levels.add(parents);
    }
  }

  public Hash getRoot() {
    return levels.getLast().getFirst();
  }

  public MerkleProof createProof(int leafIndex) {
    ByteWriter path = new ByteWriter();
    int index = leafIndex;
    for (List<Hash> level : levels) {
      if ((index ^ 1) < level.size()) {
        level.get(index ^ 1).encode(path);
      }
      index /= 2;
    }
    return new MerkleProof(leafIndex, levels.getFirst().size(), path.toByteString());
  }

  static Hash hashChildren(Hash left, Hash right) {
    return new Hasher(HashDomain.MERKLE_INNER).update(left).update(right).finish();
  }
}
