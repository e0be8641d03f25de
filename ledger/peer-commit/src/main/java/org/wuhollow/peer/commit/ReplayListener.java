package org.wuhollow.peer.commit;

import java.io.IOException;

/** Lets a peer use its block log while a start validates the blocks after the savepoint again. */
public interface ReplayListener {
  ReplayListener NONE = new ReplayListener() {};

  /**
   * {@code ledger} is at its savepoint, which matches the log and the network. It knows no
   * transaction's status yet.
   */
  default void onReplayStart(Ledger ledger) throws IOException {}

  /** The ledger closes after this call. */
  default void onReplayFailure() {}
}
