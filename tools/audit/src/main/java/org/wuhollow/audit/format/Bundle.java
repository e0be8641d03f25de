package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bundle's framing. Proposals and results stay encoded, since each is judged by itself. */
@SuppressWarnings("ArrayRecordComponent")
public record Bundle(
    List<Entry> entries, List<Endorsement> endorsements, @Nullable Session session) {
  private static final int SALT_BYTES = 16;
  private static final int SESSION_KEY_BYTES = 32;
  private static final int MAX_LEAF_COUNT = 65_536;
  private static final int STARTS_SESSION = 8;
  private static final int MIN_RULES_VERSION_FOR_RUNS = 4;

  /** An entry; {@code transaction} is null for one that was endorsed and then dropped. */
  public record Entry(ByteString leafHash, @Nullable Transaction transaction) {}

  /** A transaction as it was signed. {@code session} is that of its run in a shared bundle. */
  public record Transaction(
      ByteString id,
      byte[] proposal,
      Authorization authorization,
      byte[] result,
      @Nullable Session session) {}

  /**
   * An entry before the session of its run is known.
   *
   * @param hashInput what follows the ID in the input of the leaf hash; or a bare hash
   * @param session the encoded session, if the entry starts a run
   */
  private record RawEntry(
      @Nullable Transaction transaction, ByteString hashInput, byte @Nullable [] session) {
    @Nullable ByteString findDelegatedId() {
      return transaction == null || transaction.authorization instanceof Authorization.Direct
          ? null
          : transaction.id;
    }
  }

  /** A session key's signature of the digest of a list of transaction IDs. */
  public record Session(ByteString key, ByteString signature, ByteString idsDigest) {}

  /** An endorsement, with the Merkle root that its subset and its path lead to. */
  public record Endorsement(
      int peerId,
      BitSet subset,
      @Nullable Reservation reservation,
      ByteString root,
      ByteString signature) {}

  /** An endorsement before the session that follows it is known. */
  private record SignedSubset(
      int peerId,
      BitSet subset,
      ByteString encodedReservation,
      @Nullable Reservation reservation,
      List<Sibling> path,
      ByteString signature) {}

  private record Sibling(ByteString hash, boolean isLeft) {}

  public static Bundle decode(byte[] encoded, ByteString networkId, int rulesVersion) {
    Decoder decoder = new Decoder(encoded);
    int transactionCount = decoder.readInt();
    List<RawEntry> rawEntries = decoder.readList(item -> readEntry(item, networkId));
    List<Entry> entries = resolveRuns(rawEntries);
    List<Transaction> transactions =
        entries.stream().map(Entry::transaction).filter(Objects::nonNull).toList();
    require(transactions.size() == transactionCount, "transaction_count is wrong");
    List<SignedSubset> subsets = decoder.readList(item -> readSignedSubset(item, entries.size()));
    for (int i = 1; i < subsets.size(); i++) {
      require(
          subsets.get(i - 1).peerId < subsets.get(i).peerId,
          "endorsements are not strictly ascending");
    }
    List<ByteString> delegatedIds =
        transactions.stream()
            .filter(transaction -> !(transaction.authorization instanceof Authorization.Direct))
            .filter(transaction -> transaction.session == null)
            .map(Transaction::id)
            .toList();
    Session session =
        delegatedIds.isEmpty() && !decoder.hasRemaining()
            ? null
            : readSession(decoder, delegatedIds);
    require(session == null || rulesVersion > 1, "rules version 1 has no sessions");
    require(
        rawEntries.stream().allMatch(entry -> entry.session == null)
            || (session == null && rulesVersion >= MIN_RULES_VERSION_FOR_RUNS),
        "an entry's session needs rules version 4, and a bundle without a session");
    require(
        rulesVersion >= Secrets.MIN_RULES_VERSION
            || subsets.stream().allMatch(signed -> signed.reservation == null),
        "a reservation needs rules version 4");
    decoder.requireEnd();
    return new Bundle(
        entries,
        subsets.stream().map(signed -> resolveRoot(signed, entries, session)).toList(),
        session);
  }

  private static List<Entry> resolveRuns(List<RawEntry> rawEntries) {
    List<Entry> entries = new ArrayList<>(rawEntries.size());
    Session session = null;
    for (RawEntry raw : rawEntries) {
      if (raw.session != null) {
        Stream<RawEntry> followers =
            rawEntries.subList(entries.size() + 1, rawEntries.size()).stream()
                .takeWhile(follower -> follower.session == null);
        var decoder = new Decoder(raw.session);
        session =
            readSession(
                decoder,
                Stream.concat(Stream.of(raw), followers)
                    .map(RawEntry::findDelegatedId)
                    .filter(Objects::nonNull)
                    .toList());
        decoder.requireEnd();
      }
      entries.add(resolveEntry(raw, session));
    }
    return entries;
  }

  private static Entry resolveEntry(RawEntry raw, @Nullable Session session) {
    Transaction signed = raw.transaction;
    if (signed == null) {
      return new Entry(raw.hashInput, null);
    }
    if (raw.findDelegatedId() == null) {
      return new Entry(Digest.compute(Digest.LEAF, signed.id, raw.hashInput), signed);
    }
    if (session == null) {
      return new Entry(Digest.compute(Digest.DELEGATED_LEAF, signed.id, raw.hashInput), signed);
    }
    return new Entry(
        Digest.compute(Digest.SHARED_LEAF, computeDigest(session), signed.id, raw.hashInput),
        new Transaction(signed.id, signed.proposal, signed.authorization, signed.result, session));
  }

  private static ByteString computeDigest(Session session) {
    return Digest.compute(Digest.SESSION, session.key, session.signature, session.idsDigest);
  }

  private static RawEntry readEntry(Decoder decoder, ByteString networkId) {
    int flaggedKind = decoder.readByte();
    boolean startsSession = flaggedKind == STARTS_SESSION + 2 || flaggedKind == STARTS_SESSION + 3;
    int kind = startsSession ? flaggedKind - STARTS_SESSION : flaggedKind;
    if (kind == 0) {
      return new RawEntry(null, readRaw(decoder, Digest.BYTES), null);
    }
    ByteString nonce = Digest.compute(Digest.NONCE, readRaw(decoder, SALT_BYTES));
    byte[] proposal = decoder.readBytes();
    ByteString id =
        Digest.compute(Digest.TRANSACTION_ID, networkId, nonce, ByteString.copyFrom(proposal));
    var hashInput = new FieldWriter();
    if (kind != 1) {
      hashInput.writeUvarint(kind);
    }
    int authorizationOffset = decoder.getOffset();
    Authorization authorization =
        switch (kind) {
          case 1 -> new Authorization.Direct(readSignature(decoder));
          case 2 ->
              new Authorization.InlineDelegation(decoder.readUvarint(), readSignature(decoder));
          case 3 -> new Authorization.RecordedDelegation(decoder.readUvarint());
          default -> throw new BadDataException("an entry has an unknown kind");
        };
    hashInput.writeRaw(decoder.copyConsumedBytes(authorizationOffset));
    byte[] result = decoder.readBytes();
    return new RawEntry(
        new Transaction(id, proposal, authorization, result, null),
        hashInput.writeRaw(result).toByteString(),
        startsSession ? decoder.readBytes() : null);
  }

  private static Session readSession(Decoder decoder, List<ByteString> delegatedIds) {
    ByteString key = readRaw(decoder, SESSION_KEY_BYTES);
    ByteString signature = readSignature(decoder);
    Digest ids = new Digest(Digest.SESSION_IDS);
    Iterator<ByteString> present = delegatedIds.iterator();
    int signedCount = 0;
    for (int remaining = decoder.readInt(); remaining > 0; remaining--, signedCount++) {
      int index = decoder.readInt();
      for (; signedCount < index && present.hasNext(); signedCount++) {
        ids.addRaw(present.next());
      }
      require(signedCount == index, "an omitted ID is out of order or out of range");
      ids.addRaw(decoder.readRaw(Digest.BYTES));
    }
    present.forEachRemaining(ids::addRaw);
    return new Session(key, signature, ids.finish());
  }

  private static SignedSubset readSignedSubset(Decoder decoder, int entryCount) {
    int peerId = decoder.readInt();
    BitSet subset = BitSet.valueOf(decoder.readRaw(Math.ceilDiv(entryCount, Byte.SIZE)));
    require(
        !subset.isEmpty() && subset.length() <= entryCount,
        "a subset is empty or passes the last entry");
    int index = decoder.readInt();
    int width = decoder.readInt();
    Reservation reservation = null;
    ByteString encodedReservation = ByteString.EMPTY;
    if (index == 0 && width == 0) {
      int offset = decoder.getOffset();
      reservation = Reservation.decode(decoder);
      encodedReservation = ByteString.copyFrom(decoder.copyConsumedBytes(offset));
      index = decoder.readInt();
      width = decoder.readInt();
    }
    require(index < width && width <= MAX_LEAF_COUNT, "leaf_index or leaf_count is out of range");
    List<Sibling> path = new ArrayList<>();
    for (; width > 1; width = (width + 1) / 2, index /= 2) {
      if (index % 2 == 1 || index + 1 < width) {
        path.add(new Sibling(readRaw(decoder, Digest.BYTES), index % 2 == 1));
      }
    }
    return new SignedSubset(
        peerId, subset, encodedReservation, reservation, path, readSignature(decoder));
  }

  private static Endorsement resolveRoot(
      SignedSubset signed, List<Entry> entries, @Nullable Session session) {
    Digest subsetDigest = new Digest(session == null ? Digest.SUBSET : Digest.SESSION_SUBSET);
    if (session != null) {
      subsetDigest.addRaw(computeDigest(session));
    }
    signed.subset.stream().forEach(index -> subsetDigest.addRaw(entries.get(index).leafHash));
    ByteString node = subsetDigest.finish();
    if (signed.reservation != null) {
      node = Digest.compute(Digest.RESERVED_SUBSET, node, signed.encodedReservation);
    }
    for (Sibling sibling : signed.path) {
      node =
          sibling.isLeft
              ? Digest.compute(Digest.MERKLE_NODE, sibling.hash, node)
              : Digest.compute(Digest.MERKLE_NODE, node, sibling.hash);
    }
    return new Endorsement(
        signed.peerId, signed.subset, signed.reservation, node, signed.signature);
  }

  private static ByteString readSignature(Decoder decoder) {
    return readRaw(decoder, SignatureVerifier.SIGNATURE_BYTES);
  }

  private static ByteString readRaw(Decoder decoder, int length) {
    return ByteString.copyFrom(decoder.readRaw(length));
  }
}
