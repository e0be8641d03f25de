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
 * @param session present if the endorsements cover one, and so whenever an entry is delegated and
 *     in no {@link SessionRun}
 */
public record Bundle(
    List<BundleEntry> entries, List<Endorsement> endorsements, @Nullable SessionSignature session) {
  public static final int MAX_TRANSACTIONS = 65_535;
  static final int BARE_HASH = 0;

  /** In an entry's kind: a session follows the result. */
  static final int STARTS_SESSION = 8;

  /** Creates a bundle without a session. */
  public Bundle(List<BundleEntry> entries, List<Endorsement> endorsements) {
    this(entries, endorsements, null);
  }

  /** Reads the declared count, which is all that an orderer reads of a bundle. */
  public static int readTransactionCount(ByteString bytes) {
    return readTransactionCount(new ByteReader(bytes));
  }

  static int readTransactionCount(ByteReader reader) {
    return reader.readInt("transaction_count", 1, MAX_TRANSACTIONS);
  }

  /** Decodes the framing but no proposal or result. Throws {@link MalformedDataException}. */
  public static Bundle decode(ByteString bytes) {
    var view = new BundleView();
    view.readBundle(BundleCompression.expandBundle(bytes));
    return view.toBundle();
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

  /** Returns the session of the delegated transaction {@code id}, with all other IDs omitted. */
  public SessionSignature extractSession(Hash networkId, Hash id) {
    if (session != null) {
      return session.retainIds(computeDelegatedIds(networkId), id::equals);
    }
    for (SessionRun run : SessionRun.listRuns(entries.size(), this::getEntrySession)) {
      List<Hash> ids =
          new Bundle(entries.subList(run.startIndex(), run.endIndex()), List.of())
              .computeDelegatedIds(networkId);
      if (ids.contains(id)) {
        return SessionSignature.decode(ids.size(), run.session()).retainIds(ids, id::equals);
      }
    }
    throw new IllegalArgumentException("no session of the bundle covers transaction " + id);
  }

  private ByteString getEntrySession(int index) {
    return entries.get(index) instanceof BundleEntry.Transaction transaction
        ? transaction.session()
        : ByteString.EMPTY;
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

  private static void encodeEntry(BundleEntry entry, ByteWriter writer) {
    switch (entry) {
      case BundleEntry.BareHash bare -> bare.leafHash().encode(writer.writeByte(BARE_HASH));
      case BundleEntry.Transaction transaction -> {
        writer
            .writeByte(
                transaction.authorization().getKind()
                    | (transaction.session().isEmpty() ? 0 : STARTS_SESSION))
            .writeRaw(transaction.salt())
            .writeBytes(transaction.proposal());
        transaction.authorization().encodeFields(writer);
        writer.writeBytes(transaction.result());
        if (!transaction.session().isEmpty()) {
          writer.writeBytes(transaction.session());
        }
      }
    }
  }
}
