package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's endorsed result. Keys are relative to the contract. */
@SuppressWarnings("ArrayRecordComponent")
public record Result(
    int contractVersion,
    long identityVersion,
    List<Integer> requiredOrganizations,
    List<KeyEntry> keys,
    List<RangeRead> ranges,
    List<Event> events,
    byte[] returnValue) {
  public static final long NOT_READ = -1;

  private static final int MAX_KEY_BYTES = 512;
  private static final int READ_BIT = 0x08;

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
  public record KeyEntry(byte[] key, long readVersion, @Nullable Change change) {}

  /** A range with the digest of the keys and versions that were read. */
  public record RangeRead(byte[] startKey, byte[] endKey, int rowLimit, ByteString digest) {}

  /** An event that the contract emitted. */
  public record Event(String name, byte[] payload) {}

  public static Result decode(byte[] encoded) {
    Decoder decoder = new Decoder(encoded);
    Result result =
        new Result(
            decoder.readInt(),
            decoder.readUvarint(),
            decoder.readIds(),
            decoder.readList(Result::readKeyEntry),
            decoder.readList(Result::readRange),
            decoder.readList(item -> new Event(item.readText(), item.readBytes())),
            decoder.readBytes());
    decoder.requireEnd();
    for (int i = 1; i < result.keys.size(); i++) {
      require(
          Arrays.compareUnsigned(result.keys.get(i - 1).key, result.keys.get(i).key) < 0,
          "keys are not strictly ascending");
    }
    return result;
  }

  private static KeyEntry readKeyEntry(Decoder decoder) {
    byte[] key = decoder.readBytes(1, MAX_KEY_BYTES);
    int operation = decoder.readByte();
    require(operation != 0, "a key is neither read nor changed");
    long readVersion = (operation & READ_BIT) == 0 ? NOT_READ : decoder.readUvarint();
    Change change =
        switch (operation & ~READ_BIT) {
          case 0 -> null;
          case 1 -> new Write(null, decoder.readBytes());
          case 2 -> new Write(decoder.readIds(), decoder.readBytes());
          case 3 -> new Delete();
          case 4 -> readDeltas(decoder);
          default -> throw new BadDataException("a key has the unknown operation " + operation);
        };
    return new KeyEntry(key, readVersion, change);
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

  private static RangeRead readRange(Decoder decoder) {
    RangeRead range =
        new RangeRead(
            decoder.readBytes(0, MAX_KEY_BYTES),
            decoder.readBytes(0, MAX_KEY_BYTES),
            decoder.readInt(),
            ByteString.copyFrom(decoder.readRaw(Digest.BYTES)));
    require(range.rowLimit >= 1, "row_limit is 0");
    return range;
  }
}
