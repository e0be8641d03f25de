package org.wuhollow.peer.run;

/** The indexes that consist of runs. */
public enum IndexKind {
  REFERENCES("reference", /* magic= */ 0x57485246, /* entryBytes= */ 64),
  BALANCES("balance", /* magic= */ 0x5748424c, /* entryBytes= */ 48);

  private final String label;
  final int magic;
  final int entryBytes;

  IndexKind(String label, int magic, int entryBytes) {
    this.label = label;
    this.magic = magic;
    this.entryBytes = entryBytes;
  }

  /** Returns the word by which messages, threads and status fields name the index. */
  public String getLabel() {
    return label;
  }

  public String getDirectoryName() {
    return label + "-index";
  }

  /** Returns whether a new run for {@code newSpan} removes a run for {@code oldSpan}. */
  public boolean replacesRun(HeightSpan newSpan, HeightSpan oldSpan) {
    return isAdditive() ? newSpan.overlaps(oldSpan) : newSpan.contains(oldSpan);
  }

  /**
   * A key's value in an additive index is the sum of its entries in all runs. An entry does not say
   * which blocks it sums, so no two runs may overlap, and none may end above the ledger.
   */
  boolean isAdditive() {
    return this == BALANCES;
  }
}
