package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's endorsed result. Keys are relative to the contract. */
@SuppressWarnings("ArrayRecordComponent")
public record Result(
    int contractVersion,
    long identityVersion,
    List<Integer> requiredOrganizations,
    List<Integer> overridableOrganizations,
    List<KeyEntry> keys,
    List<RangeRead> ranges,
    Events events,
    byte[] returnValue,
    Kind kind,
    long notBeforeMs,
    long notAfterMs,
    int membersVersion,
    Secrets secrets,
    Composition composition) {
  public static final long NOT_READ = -1;

  private static final int MAX_KEY_BYTES = 512;
  private static final int READ_BIT = 0x08;
  private static final int BOUNDS_BIT = 0x10;
  private static final int MEMBERS_VERSION_BIT = 16;
  private static final int SECRETS_BIT = 32;
  private static final int OVERRIDABLE_BIT = 64;
  private static final int COMPOSITION_BIT = 128;
  private static final int MAX_POINTED_ARGUMENT_COUNT = 64;
  private static final int MIN_POINTED_ARGUMENT_BYTES = 16;

  /** What the result records. */
  public enum Kind {
    EXECUTION,
    REJECTION,
    REFERENCE_CANCELLATION
  }

  /** What a transaction does to a key. */
  public sealed interface Change {}

  /** A write; null {@code guards} keeps the stored ones. */
  public record Write(@Nullable List<Integer> guards, byte[] value) implements Change {}

  /** The removal of the value and the stored guards. */
  public record Delete() implements Change {}

  /** Additions, applied in order. */
  public record Add(List<Delta> deltas) implements Change {}

  /** One addition with inclusive bounds. */
  public record Delta(long amount, long minimum, long maximum) {}

  /** A row of the key table; {@code change} is null for a key that is only read. */
  public record KeyEntry(
      int contractId,
      byte[] key,
      long readVersion,
      @Nullable ReadBounds readBounds,
      @Nullable Change change) {}

  /** The inclusive range of a key's integer before the transaction. */
  public record ReadBounds(long minimum, long maximum) {}

  /** A range with the digest of the keys and versions that were read. */
  public record RangeRead(
      int contractId, byte[] startKey, byte[] endKey, int rowLimit, ByteString digest) {}

  /** The events as stored. Decoded, an empty one would take 30 times its size. */
  public record Events(int count, byte[] encoded) {
    public static final Events NONE = new Events(0, new byte[0]);

    public byte[] firstPayload() {
      var decoder = new Decoder(encoded);
      decoder.skipBytes();
      return decoder.readBytes();
    }

    /** Divides the events, in order, into groups of the given sizes. */
    public List<Events> splitEvents(List<Integer> counts) {
      var decoder = new Decoder(encoded);
      return counts.stream().map(groupCount -> readEvents(decoder, groupCount)).toList();
    }
  }

  public static Result decode(byte[] encoded, Proposal proposal, int rulesVersion) {
    Decoder decoder = new Decoder(encoded);
    List<ByteString> unusedArguments =
        new ArrayList<>(
            rulesVersion == 1
                ? List.of()
                : proposal
                    .rawArguments()
                    .subList(
                        0, Math.min(proposal.rawArguments().size(), MAX_POINTED_ARGUMENT_COUNT)));
    int contractVersion = decoder.readInt();
    long identityVersion = decoder.readUvarint();
    List<Integer> required = decoder.readIds();
    List<KeyEntry> keys =
        decoder.readList(
            item -> readKeyEntry(item, proposal.contractId(), unusedArguments, rulesVersion));
    List<RangeRead> ranges = decoder.readList(item -> readRange(item, proposal.contractId()));
    Events events = readEvents(decoder, decoder.readInt());
    byte[] returnValue = decoder.readBytes();
    Kind kind = Kind.EXECUTION;
    long notBeforeMs = 0;
    long notAfterMs = Long.MAX_VALUE;
    int membersVersion = 0;
    Secrets secrets = Secrets.NONE;
    List<Integer> overridable = List.of();
    Composition composition = Composition.NONE;
    if (rulesVersion > 1 && decoder.hasRemaining()) {
      int trailer = decoder.readInt();
      int options =
          trailer
              & ((rulesVersion > 2 ? MEMBERS_VERSION_BIT : 0)
                  | (rulesVersion > 3 ? SECRETS_BIT | OVERRIDABLE_BIT | COMPOSITION_BIT : 0));
      trailer -= options;
      require(
          (trailer >= (options != 0 ? 0 : 1) && trailer <= (rulesVersion == 2 ? 4 : 7))
              || trailer == 8,
          "the trailer is unknown");
      if ((trailer & 1) != 0) {
        notBeforeMs = decoder.readUvarint();
        require(notBeforeMs > 0, "not_before_ms is 0");
      }
      if ((trailer & 2) != 0) {
        notAfterMs = decoder.readUvarint();
        require(notAfterMs < Long.MAX_VALUE, "not_after_ms is 2^63-1");
      }
      if ((options & MEMBERS_VERSION_BIT) != 0) {
        membersVersion = decoder.readInt();
        require(membersVersion > 0, "members_version is 0");
      }
      if ((options & SECRETS_BIT) != 0) {
        secrets = Secrets.decode(decoder, proposal, keys);
      }
      if ((options & OVERRIDABLE_BIT) != 0) {
        overridable = decoder.readIds();
        require(
            !overridable.isEmpty() && trailer < 4 && (options & SECRETS_BIT) == 0,
            "overridable_organizations is empty, or is in a record or a result with secrets");
      }
      if ((options & COMPOSITION_BIT) != 0) {
        composition = Composition.decode(decoder, proposal, keys.size(), trailer < 4);
        keys = assignKeys(keys, composition);
        ranges = assignRanges(ranges, composition);
        var _ = composition.listContractIds(Composition.Part::eventCount, events.count);
        if (trailer < 4) {
          composition.checkCalls(keys, secrets.payments().size());
        }
      }
      if (trailer >= 4) {
        kind = trailer < 8 ? Kind.REJECTION : Kind.REFERENCE_CANCELLATION;
        boolean isConditional = kind == Kind.REJECTION && rulesVersion > 2;
        require(isConditional || (keys.isEmpty() && ranges.isEmpty()), "a record has conditions");
        require(
            events.count == 0
                && secrets.payments().isEmpty()
                && keys.stream().allMatch(key -> key.change == null || key.change instanceof Add),
            "a record has effects");
        require(
            (isConditional || !proposal.reference().isEmpty())
                && proposal.isReferenceCall() == (trailer == 8),
            "a record does not fit its proposal");
      }
    }
    decoder.requireEnd();
    Result result =
        new Result(
            contractVersion,
            identityVersion,
            required,
            overridable,
            keys,
            ranges,
            events,
            returnValue,
            kind,
            notBeforeMs,
            notAfterMs,
            membersVersion,
            secrets,
            composition);
    for (int i = 1; i < result.keys.size(); i++) {
      require(
          result.keys.get(i - 1).contractId != result.keys.get(i).contractId
              || Arrays.compareUnsigned(result.keys.get(i - 1).key, result.keys.get(i).key) < 0,
          "keys are not strictly ascending");
    }
    return result;
  }

  public boolean listsOrganization(int id) {
    return requiredOrganizations.contains(id) || overridableOrganizations.contains(id);
  }

  private static List<KeyEntry> assignKeys(List<KeyEntry> keys, Composition composition) {
    Iterator<Integer> ids =
        composition.listContractIds(Composition.Part::keyCount, keys.size()).iterator();
    return keys.stream()
        .map(key -> new KeyEntry(ids.next(), key.key, key.readVersion, key.readBounds, key.change))
        .toList();
  }

  private static List<RangeRead> assignRanges(List<RangeRead> ranges, Composition composition) {
    Iterator<Integer> ids =
        composition.listContractIds(Composition.Part::rangeCount, ranges.size()).iterator();
    return ranges.stream()
        .map(
            range ->
                new RangeRead(
                    ids.next(), range.startKey, range.endKey, range.rowLimit, range.digest))
        .toList();
  }

  private static Events readEvents(Decoder decoder, int count) {
    int startOffset = decoder.getOffset();
    for (int index = 0; index < count; index++) {
      decoder.skipBytes();
      decoder.skipBytes();
    }
    return count == 0 ? Events.NONE : new Events(count, decoder.copyConsumedBytes(startOffset));
  }

  private static KeyEntry readKeyEntry(
      Decoder decoder, int contractId, List<ByteString> unusedArguments, int rulesVersion) {
    byte[] key = decoder.readBytes(1, MAX_KEY_BYTES);
    int operation = decoder.readByte();
    require(operation != 0, "a key is neither read nor changed");
    long readVersion = (operation & READ_BIT) == 0 ? NOT_READ : decoder.readUvarint();
    ReadBounds readBounds = null;
    if (rulesVersion > 2 && (operation & BOUNDS_BIT) != 0) {
      readBounds = new ReadBounds(decoder.readSvarint(), decoder.readSvarint());
      operation -= BOUNDS_BIT;
    }
    Change change =
        switch (operation & ~READ_BIT) {
          case 0 -> null;
          case 1 -> new Write(null, decoder.readBytes());
          case 2 -> new Write(decoder.readIds(), decoder.readBytes());
          case 3 -> new Delete();
          case 4 -> readDeltas(decoder);
          case 5 -> new Write(null, readPointerValue(decoder, unusedArguments));
          case 6 -> new Write(decoder.readIds(), readPointerValue(decoder, unusedArguments));
          default -> throw new BadDataException("a key has the unknown operation " + operation);
        };
    return new KeyEntry(contractId, key, readVersion, readBounds, change);
  }

  private static byte[] readPointerValue(Decoder decoder, List<ByteString> unusedArguments) {
    ByteString prefix = ByteString.copyFrom(decoder.readBytes());
    int index = decoder.readInt();
    require(index < unusedArguments.size(), "a value points to no argument");
    ByteString argument = unusedArguments.set(index, ByteString.EMPTY);
    require(
        argument.size() >= MIN_POINTED_ARGUMENT_BYTES,
        "a value points to a short or used argument");
    return prefix.concat(argument).concat(ByteString.copyFrom(decoder.readBytes())).toByteArray();
  }

  private static Add readDeltas(Decoder decoder) {
    List<Delta> deltas =
        decoder.readList(
            item ->
                new Delta(
                    item.readSvarint(), item.readSvarint(), item.readSvarint() ^ Long.MAX_VALUE));
    require(!deltas.isEmpty(), "a key has an empty list of deltas");
    return new Add(deltas);
  }

  private static RangeRead readRange(Decoder decoder, int contractId) {
    RangeRead range =
        new RangeRead(
            contractId,
            decoder.readBytes(0, MAX_KEY_BYTES),
            decoder.readBytes(0, MAX_KEY_BYTES),
            decoder.readInt(),
            ByteString.copyFrom(decoder.readRaw(Digest.BYTES)));
    require(range.rowLimit >= 1, "row_limit is 0");
    return range;
  }
}
