package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;

/**
 * Transactions with their endorsements: the unit of submission, ordering and storage.
 *
 * @param endorsements strictly ascending by peer ID after {@link #decode}; {@link #encode} sorts
 *     them
 * @param session present if the endorsements cover one, and so whenever an entry is delegated
 */
public record Bundle(
    List<BundleEntry> entries, List<Endorsement> endorsements, @Nullable SessionSignature session) {
  public static final int MAX_TRANSACTIONS = 65_535;
  private static final int BARE_HASH = 0;

  /** Creates a bundle without a session. */
  public Bundle(List<BundleEntry> entries, List<Endorsement> endorsements) {
    this(entries, endorsements, null);
  }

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
    int delegatedCount = listDelegatedEntries(entries).size();
    SessionSignature session =
        delegatedCount == 0 && reader.getRemaining() == 0
            ? null
            : SessionSignature.decode(delegatedCount, reader.readRaw(reader.getRemaining()));
    for (int i = 1; i < endorsements.size(); i++) {
      if (endorsements.get(i - 1).peerId() >= endorsements.get(i).peerId()) {
        throw new MalformedDataException("endorsement " + i + " is out of order");
      }
    }
    Bundle bundle = new Bundle(entries, endorsements, session);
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
        .writeRaw(session == null ? ByteString.EMPTY : session.encode())
        .toByteString();
  }

  public int countTransactions() {
    int count = 0;
    for (BundleEntry entry : entries) {
      count += entry instanceof BundleEntry.Transaction ? 1 : 0;
    }
    return count;
  }

  /** Returns the present IDs of the {@link SessionSignature}. */
  public List<Hash> computeDelegatedIds(Hash networkId) {
    return listDelegatedEntries(entries).stream().map(entry -> entry.computeId(networkId)).toList();
  }

  /** Returns the digest that the endorsements cover, or null without a session. */
  public @Nullable Hash computeSessionDigest(Hash networkId) {
    return session == null
        ? null
        : session.computeSessionDigest(session.computeIdsDigest(computeDelegatedIds(networkId)));
  }

  private static List<BundleEntry.Transaction> listDelegatedEntries(List<BundleEntry> entries) {
    List<BundleEntry.Transaction> delegated = new ArrayList<>();
    for (BundleEntry entry : entries) {
      if (entry instanceof BundleEntry.Transaction transaction
          && transaction.authorization().isDelegated()) {
        delegated.add(transaction);
      }
    }
    return delegated;
  }

  private static BundleEntry decodeEntry(ByteReader reader) {
    int kind = reader.readByte();
    return kind == BARE_HASH
        ? new BundleEntry.BareHash(Hash.decode(reader))
        : new BundleEntry.Transaction(
            reader.readRaw(Proposal.SALT_BYTES),
            reader.readBytes(),
            Authorization.decodeFields(kind, reader),
            reader.readBytes());
  }

  private static void encodeEntry(BundleEntry entry, ByteWriter writer) {
    switch (entry) {
      case BundleEntry.BareHash bare -> bare.leafHash().encode(writer.writeByte(BARE_HASH));
      case BundleEntry.Transaction transaction -> {
        writer
            .writeByte(transaction.authorization().getKind())
            .writeRaw(transaction.salt())
            .writeBytes(transaction.proposal());
        transaction.authorization().encodeFields(writer);
        writer.writeBytes(transaction.result());
      }
    }
  }
}
