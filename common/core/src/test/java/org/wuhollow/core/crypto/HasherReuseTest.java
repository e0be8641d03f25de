package org.wuhollow.core.crypto;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.junit.jupiter.api.Test;

class HasherReuseTest {
  @Test
  void abandonedAndInterleavedHashersShareNoState() throws NoSuchAlgorithmException {
    new Hasher(HashDomain.BLOCK).finish();
    new Hasher(HashDomain.BLOCK).update(new byte[] {9});
    Hasher outer = new Hasher(HashDomain.NONCE).update(new byte[] {1});
    Hash first = new Hasher(HashDomain.RANGE).update(new byte[] {2}).finish();
    Hash second = new Hasher(HashDomain.RANGE).update(new byte[] {3}).finish();

    assertHashOf(first, new byte[] {HashDomain.RANGE.code, 2});
    assertHashOf(second, new byte[] {HashDomain.RANGE.code, 3});
    assertHashOf(outer.update(new byte[] {4}).finish(), new byte[] {HashDomain.NONCE.code, 1, 4});
  }

  @Test
  void aFinishedHasherRefusesInput() {
    Hasher hasher = new Hasher(HashDomain.BLOCK);
    Hash hash = hasher.finish();

    assertThrows(IllegalStateException.class, () -> hasher.update(hash));
    assertThrows(IllegalStateException.class, hasher::finish);
  }

  private static void assertHashOf(Hash hash, byte[] input) throws NoSuchAlgorithmException {
    assertArrayEquals(MessageDigest.getInstance("SHA-256").digest(input), hash.toByteArray());
  }
}
