package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;

/**
 * Transactions with their endorsements: the unit of submission, ordering and storage.
 *
 * @param endorsements strictly ascending by peer ID after {@link #decode}; {@link #encode} sorts
 *     them
 */
public record Bundle(List<BundleEntry> entries, List<Endorsement> endorsements) {
  public static final int MAX_TRANSACTIONS = 65_535;
  private static final int BARE_HASH = 0;
  private static final int TRANSACTION = 1;

  /** Reads the declared count, which is all that an orderer reads of a bundle. */
  public static int readTransactionCount(ByteString bytes) {
    return readTransactionCount(new ByteReader(bytes));
  }

  private static int readTransactionCount(ByteReader reader) {
    return reader.readInt("transaction_count", 1, MAX_TRANSACTIONS);
  }

  /** Decodes the framing but no proposal or result. Throws {@link MalformedDataException}. */
  public static Bundle decode(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    int declaredCount = readTransactionCount(reader);
    List<BundleEntry> entries = reader.readList(Bundle::decodeEntry);
    List<Endorsement> endorsements =
        reader.readList(item -> Endorsement.decode(entries.size(), item));
    reader.requireEnd();
    for (int i = 1; i < endorsements.size(); i++) {
      if (endorsements.get(i - 1).peerId() >= endorsements.get(i).peerId()) {
        throw new MalformedDataException("endorsement " + i + " is out of order");
      }
    }
    Bundle bundle = new Bundle(entries, endorsements);
    if (bundle.countTransactions() != declaredCount) {
      throw new MalformedDataException(
          "transaction_count is "
              + declaredCount
              + ", but the bundle holds "
              + bundle.countTransactions());
    }
    return bundle;
  }

  public ByteString encode() {
    List<Endorsement> sorted = new ArrayList<>(endorsements);
    sorted.sort(Comparator.comparingInt(Endorsement::peerId));
    return new ByteWriter(512 * entries.size())
        .writeUvarint(countTransactions())
        .writeList(entries, Bundle::encodeEntry)
        .writeList(sorted, (endorsement, writer) -> endorsement.encode(entries.size(), writer))
        .toByteString();
  }

  public int countTransactions() {
    int count = 0;
    for (BundleEntry entry : entries) {
      count += entry instanceof BundleEntry.Transaction ? 1 : 0;
    }
    return count;
  }

  private static BundleEntry decodeEntry(ByteReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case BARE_HASH -> new BundleEntry.BareHash(Hash.decode(reader));
      case TRANSACTION ->
          new BundleEntry.Transaction(
              reader.readRaw(Proposal.SALT_BYTES),
              reader.readBytes(),
              reader.readRaw(VerifyingKey.SIGNATURE_BYTES),
              reader.readBytes());
      default -> throw new MalformedDataException("unknown bundle entry kind " + kind);
    };
  }

  private static void encodeEntry(BundleEntry entry, ByteWriter writer) {
    switch (entry) {
      case BundleEntry.BareHash bare -> bare.leafHash().encode(writer.writeByte(BARE_HASH));
      case BundleEntry.Transaction transaction ->
          writer
              .writeByte(TRANSACTION)
              .writeRaw(transaction.salt())
              .writeBytes(transaction.proposal())
              .writeRaw(transaction.signature())
              .writeBytes(transaction.result());
    }
  }
}
