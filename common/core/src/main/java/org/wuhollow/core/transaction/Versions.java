package org.wuhollow.core.transaction;

/** Packs the position of a key's last change into one number. */
public final class Versions {
  public static final long ABSENT = 0;
  public static final long INITIAL = 1;
  private static final int INDEX_BITS = 16;

  private Versions() {}

  public static long of(long height, int transactionIndex) {
    return (height << INDEX_BITS) + transactionIndex + 1;
  }

  public static long getHeight(long version) {
    return (version - 1) >>> INDEX_BITS;
  }

  public static int getTransactionIndex(long version) {
    return (int) ((version - 1) & ((1 << INDEX_BITS) - 1));
  }
}
