package org.wuhollow.audit.model;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.wuhollow.audit.check.AuditObserver;

/** Checks a contract's invariants during a replay, which can continue from a checkpoint. */
public interface ContractInvariants extends AuditObserver {
  /**
   * Writes what a later audit would otherwise read from the whole state. It follows {@link
   * #onFinish}.
   */
  void saveTo(DataOutputStream output) throws IOException;

  /** Must precede {@link #onConfiguration}. */
  void loadFrom(DataInputStream input) throws IOException;
}
