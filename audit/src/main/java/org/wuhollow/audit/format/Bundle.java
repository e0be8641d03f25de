package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bundle's framing. Proposals and results stay encoded, since each is judged by itself. */
@SuppressWarnings("ArrayRecordComponent")
public record Bundle(List<Entry> entries, List<Endorsement> endorsements) {
  private static final int SALT_BYTES = 16;
  private static final int MAX_LEAF_COUNT = 65_536;

  /** An entry; {@code transaction} is null for one that was endorsed and then dropped. */
  public record Entry(ByteString leafHash, @Nullable Transaction transaction) {}

  /** A transaction as it was signed. */
  public record Transaction(
      ByteString id, byte[] proposal, ByteString clientSignature, byte[] result) {}

  /** An endorsement, with the Merkle root that its subset and its path lead to. */
  public record Endorsement(int peerId, BitSet subset, ByteString root, ByteString signature) {}

  public static Bundle decode(byte[] encoded, ByteString networkId) {
    Decoder decoder = new Decoder(encoded);
    int transactionCount = decoder.readInt();
    List<Entry> entries = decoder.readList(item -> readEntry(item, networkId));
    require(
        entries.stream().filter(entry -> entry.transaction != null).count() == transactionCount,
        "transaction_count is wrong");
    List<Endorsement> endorsements = decoder.readList(item -> readEndorsement(item, entries));
    decoder.requireEnd();
    for (int i = 1; i < endorsements.size(); i++) {
      require(
          endorsements.get(i - 1).peerId < endorsements.get(i).peerId,
          "endorsements are not strictly ascending");
    }
    return new Bundle(entries, endorsements);
  }

  private static Entry readEntry(Decoder decoder, ByteString networkId) {
    int kind = decoder.readByte();
    require(kind <= 1, "an entry has an unknown kind");
    if (kind == 0) {
      return new Entry(readRaw(decoder, Digest.BYTES), null);
    }
    ByteString nonce = Digest.compute(Digest.NONCE, readRaw(decoder, SALT_BYTES));
    byte[] proposal = decoder.readBytes();
    ByteString signature = readRaw(decoder, SignatureVerifier.SIGNATURE_BYTES);
    byte[] result = decoder.readBytes();
    ByteString id =
        Digest.compute(Digest.TRANSACTION_ID, networkId, nonce, ByteString.copyFrom(proposal));
    return new Entry(
        Digest.compute(Digest.LEAF, id, signature, ByteString.copyFrom(result)),
        new Transaction(id, proposal, signature, result));
  }

  private static Endorsement readEndorsement(Decoder decoder, List<Entry> entries) {
    int peerId = decoder.readInt();
    BitSet subset = BitSet.valueOf(decoder.readRaw(Math.ceilDiv(entries.size(), Byte.SIZE)));
    require(
        !subset.isEmpty() && subset.length() <= entries.size(),
        "a subset is empty or passes the last entry");
    Digest subsetDigest = new Digest(Digest.SUBSET);
    subset.stream().forEach(index -> subsetDigest.addRaw(entries.get(index).leafHash));
    ByteString root = readPath(decoder, subsetDigest.finish());
    return new Endorsement(
        peerId, subset, root, readRaw(decoder, SignatureVerifier.SIGNATURE_BYTES));
  }

  /** Reads an inclusion proof and returns the root that it gives for {@code leaf}. */
  private static ByteString readPath(Decoder decoder, ByteString leaf) {
    int index = decoder.readInt();
    int width = decoder.readInt();
    require(index < width && width <= MAX_LEAF_COUNT, "leaf_index or leaf_count is out of range");
    ByteString node = leaf;
    for (; width > 1; width = (width + 1) / 2, index /= 2) {
      if (index % 2 == 1) {
        node = Digest.compute(Digest.MERKLE_NODE, readRaw(decoder, Digest.BYTES), node);
      } else if (index + 1 < width) {
        node = Digest.compute(Digest.MERKLE_NODE, node, readRaw(decoder, Digest.BYTES));
      }
    }
    return node;
  }

  private static ByteString readRaw(Decoder decoder, int length) {
    return ByteString.copyFrom(decoder.readRaw(length));
  }
}
