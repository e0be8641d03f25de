package org.wuhollow.core.transaction;

import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * One amount that leaves some accounts and enters others.
 *
 * @param valueIndex the amount's index in {@link ResultSecrets#values}, or {@link #PUBLIC}
 * @param publicUnits the amount if it is public, and otherwise 0
 */
public record Payment(int valueIndex, long publicUnits, List<Leg> legs) {
  public static final int PUBLIC = -1;

  /**
   * One account of a payment.
   *
   * @param keyIndex an index of the key table: that of the account's {@linkplain AccountKeys debit
   *     key} for a debit, and of its own key for a credit
   */
  public record Leg(int keyIndex, boolean isDebit) {}

  public boolean isPublic() {
    return valueIndex == PUBLIC;
  }

  static Payment decode(ByteReader reader, SecretsView secrets, ResultView result) {
    int valueIndex = reader.readInt("value_index + 1", 0, secrets.getValueCount()) - 1;
    if (valueIndex != PUBLIC && !secrets.isAmount(valueIndex)) {
      throw new MalformedDataException("value " + valueIndex + " of a payment is no amount");
    }
    long publicUnits = valueIndex == PUBLIC ? reader.readUvarint() : 0;
    List<Leg> legs = reader.readList(input -> decodeLeg(input, result));
    if (legs.isEmpty()) {
      throw new MalformedDataException("a payment has no legs");
    }
    return new Payment(valueIndex, publicUnits, legs);
  }

  private static Leg decodeLeg(ByteReader reader, ResultView result) {
    int code = reader.readInt("leg", 0, 2 * result.keyCount() - 1);
    KeyView key = result.getKey(code / 2);
    // A leg takes one byte and its key up to 512, so the legs of a key share one check and object.
    Leg leg = key.getLeg();
    if (leg == null) {
      leg = createLeg(code / 2, key, result);
      key.setLeg(leg);
    }
    if (leg.isDebit() != (code % 2 == 1)) {
      throw createMisfitError(leg.keyIndex());
    }
    return leg;
  }

  /** A leg's key must change, because only a change needs the endorsements of its guards. */
  private static Leg createLeg(int keyIndex, KeyView key, ResultView result) {
    boolean isDebit =
        AccountKeys.isDebitKey(result.bytes(), key.getKeyOffset(), key.getKeyLength());
    if (!key.isChanged() || key.isDeleted() || (isDebit && !isBlindEmptyWrite(key))) {
      throw createMisfitError(keyIndex);
    }
    return new Leg(keyIndex, isDebit);
  }

  private static MalformedDataException createMisfitError(int keyIndex) {
    return new MalformedDataException("key " + keyIndex + " does not fit its leg of a payment");
  }

  /** Validators supply a debit key's condition and value from its {@link Reservation}. */
  private static boolean isBlindEmptyWrite(KeyView key) {
    return !key.hasDeltas()
        && key.getValueLength() == 0
        && key.getNewGuards() == null
        && key.getReadVersion() == KeyEntry.NOT_READ
        && key.getReadBounds() == null;
  }

  void encode(ByteWriter writer) {
    writer.writeUvarint(valueIndex + 1L);
    if (isPublic()) {
      writer.writeUvarint(publicUnits);
    }
    writer.writeList(
        legs, (leg, output) -> output.writeUvarint(2L * leg.keyIndex() + (leg.isDebit() ? 1 : 0)));
  }
}
