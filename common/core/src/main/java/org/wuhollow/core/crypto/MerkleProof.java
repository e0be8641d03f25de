package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * An inclusion proof. The constructor throws {@link MalformedDataException} on an impossible shape.
 *
 * @param path sibling hashes from the leaf upwards, concatenated
 */
public record MerkleProof(int leafIndex, int leafCount, ByteString path) {
  public static final int MAX_LEAF_COUNT = 65_536;

  public MerkleProof {
    if (leafIndex < 0
        || leafIndex >= leafCount
        || leafCount > MAX_LEAF_COUNT
        || path.size() != getPathBytes(leafIndex, leafCount)) {
      throw new MalformedDataException(
          "a Merkle path of "
              + path.size()
              + " bytes does not fit leaf "
              + leafIndex
              + " of "
              + leafCount);
    }
  }

  public static MerkleProof decode(ByteReader reader) {
    int leafIndex = reader.readInt();
    int leafCount = reader.readInt("leaf_count", 1, MAX_LEAF_COUNT);
    return new MerkleProof(
        leafIndex, leafCount, reader.readRaw(getPathBytes(leafIndex, leafCount)));
  }

  public void encode(ByteWriter writer) {
    writer.writeUvarint(leafIndex).writeUvarint(leafCount).writeRaw(path);
  }

  public Hash computeRoot(Hash leaf) {
    ByteReader siblings = new ByteReader(path);
    Hash node = leaf;
    for (int index = leafIndex, count = leafCount; count > 1; index /= 2, count = (count + 1) / 2) {
      if ((index ^ 1) < count) {
        Hash sibling = Hash.decode(siblings);
        node =
            index % 2 == 0
                ? MerkleTree.hashChildren(node, sibling)
                : MerkleTree.hashChildren(sibling, node);
      }
    }
    return node;
  }

  private static int getPathBytes(int leafIndex, int leafCount) {
    int bytes = 0;
    for (int index = leafIndex, count = leafCount; count > 1; index /= 2, count = (count + 1) / 2) {
      bytes += (index ^ 1) < count ? Hash.BYTES : 0;
    }
    return bytes;
  }
}
