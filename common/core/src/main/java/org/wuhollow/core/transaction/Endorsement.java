package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.crypto.MerkleProof;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.RootSignature;

/**
 * One peer's signature over a subset of a bundle's entries.
 *
 * @param subset indexes of the covered entries; never modified
 * @param reservation null unless the peer has reserved debits of the subset
 */
public record Endorsement(
    int peerId,
    BitSet subset,
    MerkleProof proof,
    ByteString signature,
    @Nullable Reservation reservation) {
  /** Precedes a reservation. No proof starts so, because its leaf count would be 0. */
  private static final byte[] RESERVATION_MARKER = {0, 0};

  /** Creates an endorsement without a reservation. */
  public Endorsement(int peerId, BitSet subset, MerkleProof proof, ByteString signature) {
    this(peerId, subset, proof, signature, null);
  }

  /** Throws {@link MalformedDataException} if {@code signed} has an impossible shape. */
  public static Endorsement fromRootSignature(RootSignature signed, BitSet subset) {
    if (signed.getSignature().size() != VerifyingKey.SIGNATURE_BYTES) {
      throw new MalformedDataException(
          "a signature has 64 bytes, not " + signed.getSignature().size());
    }
    return new Endorsement(
        signed.getPeerId(),
        subset,
        new MerkleProof(signed.getLeafIndex(), signed.getLeafCount(), signed.getPath()),
        signed.getSignature(),
        signed.getReservation().isEmpty()
            ? null
            : Reservation.decode(new ByteReader(signed.getReservation())));
  }

  /** Returns the digest for a request without a session. */
  public static Hash computeSubsetDigest(List<Hash> subsetLeafHashes) {
    return computeSubsetDigest(null, subsetLeafHashes);
  }

  public static Hash computeSubsetDigest(
      @Nullable Hash sessionDigest, List<Hash> subsetLeafHashes) {
    Hasher hasher = startSubsetDigest(sessionDigest);
    subsetLeafHashes.forEach(hasher::update);
    return hasher.finish();
  }

  /** Returns the root that {@code signature} must sign, given the leaf hashes of all entries. */
  public Hash computeRoot(@Nullable Hash sessionDigest, List<Hash> leafHashes) {
    List<Hash> covered = new ArrayList<>(subset.cardinality());
    for (int i = subset.nextSetBit(0); i >= 0; i = subset.nextSetBit(i + 1)) {
      covered.add(leafHashes.get(i));
    }
    return computeRootOfDigest(computeSubsetDigest(sessionDigest, covered));
  }

  /** Does the same for concatenated leaf hashes. */
  Hash computeRoot(@Nullable Hash sessionDigest, byte[] leafHashes) {
    Hasher hasher = startSubsetDigest(sessionDigest);
    for (int i = subset.nextSetBit(0); i >= 0; i = subset.nextSetBit(i + 1)) {
      hasher.update(leafHashes, Hash.BYTES * i, Hash.BYTES);
    }
    return computeRootOfDigest(hasher.finish());
  }

  private Hash computeRootOfDigest(Hash subsetDigest) {
    return proof.computeRoot(
        reservation == null ? subsetDigest : reservation.computeDigest(subsetDigest));
  }

  private static Hasher startSubsetDigest(@Nullable Hash sessionDigest) {
    return sessionDigest == null
        ? new Hasher(HashDomain.SUBSET)
        : new Hasher(HashDomain.SESSION_SUBSET).update(sessionDigest);
  }

  static Endorsement decode(int entryCount, ByteReader reader) {
    int peerId = reader.readInt();
    BitSet subset = BitSet.valueOf(reader.readRaw(Math.ceilDiv(entryCount, 8)).toByteArray());
    if (subset.isEmpty() || subset.length() > entryCount) {
      throw new MalformedDataException(
          "the subset of peer " + peerId + " is empty or exceeds " + entryCount + " entries");
    }
    Reservation reservation =
        reader.skipPrefix(RESERVATION_MARKER) ? Reservation.decode(reader) : null;
    return new Endorsement(
        peerId,
        subset,
        MerkleProof.decode(reader),
        reader.readRaw(VerifyingKey.SIGNATURE_BYTES),
        reservation);
  }

  void encode(int entryCount, ByteWriter writer) {
    writer
        .writeUvarint(peerId)
        .writeRaw(Arrays.copyOf(subset.toByteArray(), Math.ceilDiv(entryCount, 8)));
    if (reservation != null) {
      writer.writeRaw(RESERVATION_MARKER).writeRaw(reservation.encode());
    }
    proof.encode(writer);
    writer.writeRaw(signature);
  }
}
