package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/** A row of the key table of a {@link ResultView}, as offsets into the result's array. */
public final class KeyView {
  private int contractId;
  private int keyOffset;
  private int keyLength;
  private int changeKind;
  private long readVersion;
  private @Nullable ReadBounds readBounds;
  private byte[] valueBytes;
  private int valueOffset;
  private int valueLength;
  private @Nullable OrganizationSet newGuards;
  private List<Delta> deltas = List.of();

  /** Null until a payment of the current result names this key. */
  private Payment.@Nullable Leg leg;

  KeyView(byte[] bytes) {
    valueBytes = bytes;
  }

  /** Replaces this row by the next one of {@code reader}. */
  void readRow(ByteReader reader, ResultView result, int rulesVersion) {
    keyLength = reader.readInt("key length", 1, StateKeys.MAX_KEY_BYTES);
    keyOffset = reader.skipRaw(keyLength);
    int operation = reader.readByte();
    if (operation == KeyEntry.NONE) {
      throw new MalformedDataException("a key entry has neither a read nor a change");
    }
    readVersion = (operation & KeyEntry.READ_BIT) != 0 ? reader.readUvarint() : KeyEntry.NOT_READ;
    int boundsBit = rulesVersion < 3 ? 0 : KeyEntry.BOUNDS_BIT;
    readBounds = (operation & boundsBit) == 0 ? null : ReadBounds.decode(reader);
    changeKind = operation & ~(KeyEntry.READ_BIT | boundsBit);
    valueBytes = reader.getArray();
    valueOffset = 0;
    valueLength = 0;
    newGuards = null;
    deltas = List.of();
    leg = null;
    readChange(reader, result);
  }

  public int getContractId() {
    return contractId;
  }

  void setContractId(int contractId) {
    this.contractId = contractId;
  }

  /** Returns the offset of the key, without its contract ID, in {@link ResultView#bytes}. */
  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  /** Returns {@link KeyEntry#NOT_READ} for a key that is only changed. */
  public long getReadVersion() {
    return readVersion;
  }

  public @Nullable ReadBounds getReadBounds() {
    return readBounds;
  }

  public boolean isChanged() {
    return changeKind != KeyEntry.NONE;
  }

  public boolean isDeleted() {
    return changeKind == KeyEntry.DELETE;
  }

  public boolean hasDeltas() {
    return changeKind == KeyEntry.ADD;
  }

  public List<Delta> getDeltas() {
    return deltas;
  }

  /** Returns null unless a write replaces the stored guards. */
  public @Nullable OrganizationSet getNewGuards() {
    return newGuards;
  }

  /** Returns the array that holds a written value. It must not be modified. */
  public byte[] getValueBytes() {
    return valueBytes;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  Payment.@Nullable Leg getLeg() {
    return leg;
  }

  void setLeg(Payment.Leg leg) {
    this.leg = leg;
  }

  int compareKeys(byte[] bytes, KeyView other) {
    return Arrays.compareUnsigned(
        bytes,
        keyOffset,
        keyOffset + keyLength,
        bytes,
        other.keyOffset,
        other.keyOffset + other.keyLength);
  }

  KeyEntry toEntry(byte[] bytes) {
    Change change =
        switch (changeKind) {
          case KeyEntry.NONE -> null;
          case KeyEntry.DELETE -> new Change.Delete();
          case KeyEntry.ADD -> new Change.Add(deltas);
          default ->
              new Change.Write(
                  ByteString.copyFrom(valueBytes, valueOffset, valueLength), newGuards);
        };
    ByteString key = UnsafeByteOperations.unsafeWrap(bytes, keyOffset, keyLength);
    return new KeyEntry(StateKeys.create(contractId, key), readVersion, change, readBounds);
  }

  private void readChange(ByteReader reader, ResultView result) {
    if (changeKind == KeyEntry.WRITE_WITH_GUARDS
        || changeKind == KeyEntry.WRITE_WITH_GUARDS + KeyEntry.POINTER) {
      newGuards = OrganizationSet.decode(reader);
    }
    switch (changeKind) {
      case KeyEntry.NONE, KeyEntry.DELETE -> {}
      case KeyEntry.WRITE, KeyEntry.WRITE_WITH_GUARDS -> {
        valueLength = reader.readInt();
        valueOffset = reader.skipRaw(valueLength);
      }
      case KeyEntry.WRITE + KeyEntry.POINTER, KeyEntry.WRITE_WITH_GUARDS + KeyEntry.POINTER -> {
        valueBytes = result.getArgumentPointers().decodeValue(reader);
        valueLength = valueBytes.length;
      }
      case KeyEntry.ADD -> {
        deltas = reader.readList(Delta::decode);
        if (deltas.isEmpty()) {
          throw new MalformedDataException("a key entry has an empty list of deltas");
        }
      }
      default -> throw new MalformedDataException("unknown change kind " + changeKind);
    }
  }
}
