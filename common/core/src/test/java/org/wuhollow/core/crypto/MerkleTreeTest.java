package org.wuhollow.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

class MerkleTreeTest {
  @Test
  void provesEachLeafAndNoOther() {
    for (int leafCount = 1; leafCount <= 20; leafCount++) {
      List<Hash> leaves =
          IntStream.range(0, leafCount).mapToObj(i -> new Hash(i, 0, 0, 0)).toList();
      MerkleTree tree = new MerkleTree(leaves);
      for (int i = 0; i < leafCount; i++) {
        ByteWriter writer = new ByteWriter();
        tree.createProof(i).encode(writer);
        MerkleProof proof = MerkleProof.decode(new ByteReader(writer.toByteString()));
        assertThat(proof.computeRoot(leaves.get(i))).isEqualTo(tree.getRoot());
        assertThat(proof.computeRoot(new Hash(i + 1, 0, 0, 0))).isNotEqualTo(tree.getRoot());
      }
    }
  }

  @Test
  void refusesPathOfWrongLength() {
    assertThatThrownBy(() -> new MerkleProof(0, 2, ByteString.EMPTY))
        .isInstanceOf(MalformedDataException.class);
  }
}
