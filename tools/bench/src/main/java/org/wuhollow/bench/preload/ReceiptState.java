package org.wuhollow.bench.preload;

/**
 * What the generator must know of the receipt in a slot. A slot starts with one preloaded receipt;
 * after a split it holds the larger child. Organizations are indexes of {@link Members}.
 *
 * @param buyer meaningful only while offered
 * @param bank the pledgee, or the bank of the offer's accounts
 * @param generation the number of splits since the preload
 */
public record ReceiptState(
    Status status, int holder, int buyer, int bank, int generation, int quantity) {
  public static final int MAX_GENERATION = (1 << 24) - 1;

  public enum Status {
    FREE,
    OFFERED,
    PLEDGED,
    /** Redeemed, shipped, within a procedure, or in a state that the benchmark does not produce. */
    UNUSABLE
  }

  public static ReceiptState createFree(int holder, int generation, int quantity) {
    return new ReceiptState(Status.FREE, holder, 0, 0, generation, quantity);
  }

  /** Returns the organization that the benchmark lets act next. */
  public int getActor() {
    return switch (status) {
      case OFFERED -> buyer;
      case PLEDGED -> bank;
      case FREE, UNUSABLE -> holder;
    };
  }

  public ReceiptState assignTo(int newHolder) {
    return createFree(newHolder, generation, quantity);
  }

  public ReceiptState offerTo(int newBuyer, int accountBank) {
    return new ReceiptState(Status.OFFERED, holder, newBuyer, accountBank, generation, quantity);
  }

  public ReceiptState pledgeTo(int pledgee) {
    return new ReceiptState(Status.PLEDGED, holder, 0, pledgee, generation, quantity);
  }

  public ReceiptState markUnusable() {
    return new ReceiptState(Status.UNUSABLE, holder, 0, 0, generation, quantity);
  }

  public ReceiptState reduceBy(int redeemedQuantity) {
    Status remainder = redeemedQuantity == quantity ? Status.UNUSABLE : Status.FREE;
    return new ReceiptState(remainder, holder, 0, 0, generation, quantity - redeemedQuantity);
  }

  public ReceiptState splitOff(int smallerQuantity) {
    return createFree(holder, generation + 1, quantity - smallerQuantity);
  }
}
