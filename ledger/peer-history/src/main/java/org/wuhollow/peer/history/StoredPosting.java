package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * A change of the balance of an account that the peer's member guards.
 *
 * @param sequence its place among the postings of its transaction
 * @param paymentIndex {@link #PUBLIC_CHANGE}, or an index of the result's payments
 * @param units 0 if the amount did not decrypt
 * @param paymentSum the account's decrypted payments since the store's base, up to this posting
 * @param hasUndecrypted whether this or an earlier posting of the account did not decrypt
 */
record StoredPosting(
    long version,
    int sequence,
    int paymentIndex,
    BigInteger units,
    BigInteger paymentSum,
    boolean hasUndecrypted) {
  static final int PUBLIC_CHANGE = -1;
  private static final int POSITION_BYTES = Long.BYTES + Integer.BYTES;

  static final StoredPosting NONE =
      new StoredPosting(0, 0, PUBLIC_CHANGE, BigInteger.ZERO, BigInteger.ZERO, false);

  /** Returns the account's last posting up to {@code version}, or {@link #NONE}. */
  static StoredPosting findLast(StoreSnapshot snapshot, ByteString account, long version) {
    StoreSnapshot.Item item =
        snapshot.findFloor(
            StoreKeys.createKey(StoreKeys.POSTING, account),
            createKey(StoreKeys.POSTING, account, version, Integer.MAX_VALUE));
    return item == null ? NONE : decode(item);
  }

  static byte[] createKey(byte space, ByteString account, long version, int sequence) {
    byte[] prefix = StoreKeys.createKey(space, account);
    return ByteBuffer.allocate(prefix.length + POSITION_BYTES)
        .put(prefix)
        .putLong(version)
        .putInt(sequence)
        .array();
  }

  static StoredPosting decode(StoreSnapshot.Item item) {
    ByteBuffer position =
        ByteBuffer.wrap(item.key(), item.key().length - POSITION_BYTES, POSITION_BYTES);
    var reader = new ByteReader(item.value());
    return new StoredPosting(
        position.getLong(),
        position.getInt(),
        reader.readInt() - 1,
        new BigInteger(reader.readBytes().toByteArray()),
        new BigInteger(reader.readBytes().toByteArray()),
        reader.readByte() == 1);
  }

  byte[] createKey(byte space, ByteString account) {
    return createKey(space, account, version, sequence);
  }

  byte[] encodeValue() {
    return new ByteWriter()
        .writeUvarint(paymentIndex + 1L)
        .writeBytes(units.toByteArray())
        .writeBytes(paymentSum.toByteArray())
        .writeByte(hasUndecrypted ? 1 : 0)
        .toByteArray();
  }
}
