package org.wuhollow.peer.endorse;

import java.util.List;
import org.wuhollow.core.crypto.Hash;

/** The client that asks for endorsements. */
public interface Requester {
  /** Returns the organization that the connection is authenticated as. */
  int getOrganizationId();

  /** Tells the client to repeat the operations of transactions that got KEY_BUSY. */
  void sendKeyTurns(List<Hash> transactionIds);
}
