package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleProof;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Proposal;

/** Signs results that no peer has computed, with the keys of faulty members. */
final class ForgedBundles {
  private ForgedBundles() {}

  static BundleEntry.Transaction signEntry(
      Hash networkId, SigningKey clientKey, ByteString proposal, ByteString result) {
    byte[] saltBytes = new byte[Proposal.SALT_BYTES];
    ThreadLocalRandom.current().nextBytes(saltBytes);
    ByteString salt = ByteString.copyFrom(saltBytes);
    Hash id = Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    return new BundleEntry.Transaction(
        salt, proposal, clientKey.sign(SignatureDomain.PROPOSAL, networkId, id), result);
  }

  static Bundle endorseEntries(
      Hash networkId,
      SortedMap<Integer, SigningKey> keysByPeerId,
      List<BundleEntry.Transaction> entries) {
    Hash digest =
        Endorsement.computeSubsetDigest(
            entries.stream()
                .map(
                    entry ->
                        BundleEntry.computeLeafHash(
                            entry.computeId(networkId), entry.authorization(), entry.result()))
                .toList());
    var subset = new BitSet();
    subset.set(0, entries.size());
    return new Bundle(
        List.copyOf(entries),
        keysByPeerId.entrySet().stream()
            .map(
                peer ->
                    new Endorsement(
                        peer.getKey(),
                        subset,
                        new MerkleProof(0, 1, ByteString.EMPTY),
                        peer.getValue().sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, digest)))
            .toList());
  }
}
