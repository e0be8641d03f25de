package org.wuhollow.peer.state.runs;

import org.wuhollow.peer.state.EncodedRow;

/** Iterates over rows in ascending key order. The fields are valid until the next advance. */
abstract class Cursor extends EncodedRow {
  static final byte[] FIRST_KEY = new byte[0];

  /** Moves to the next row, which is the first on the first call. Returns false at the end. */
  abstract boolean advance();
}
