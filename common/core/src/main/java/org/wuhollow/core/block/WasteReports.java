package org.wuhollow.core.block;

/** The bounds of {@code HeadRequest.waste}, on which peers and orderers agree. */
public final class WasteReports {
  /** A report covers this many blocks, up to the committed height. */
  public static final int BLOCK_COUNT = 128;

  public static final int MAX_PAYLOAD_COUNT = 2_048;

  private WasteReports() {}
}
