package org.wuhollow.peer.commit;

/**
 * A range of blocks, both heights inclusive, and where its file is.
 *
 * @param sizeBytes the size of the file if it holds exactly these blocks, and otherwise 0
 */
public record Segment(long firstHeight, long lastHeight, State state, long sizeBytes) {
  /** The manifest stores the ordinals. */
  public enum State {
    /** The file is in the block directory. */
    ONLINE,
    /** The file is in the archive directory. */
    ARCHIVED,
    /** There is no file, and the peer must fetch the blocks. */
    MISSING,
    /** The operator has removed the file. The peer fetches the blocks only if it needs them. */
    OFFLINE
  }

  public boolean hasFile() {
    return state == State.ONLINE || state == State.ARCHIVED;
  }

  boolean containsHeight(long height) {
    return firstHeight <= height && height <= lastHeight;
  }
}
