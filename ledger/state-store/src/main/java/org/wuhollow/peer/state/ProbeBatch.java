package org.wuhollow.peer.state;

import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;

/** The keys and results of {@link StateSnapshot#probe} and {@link StateSnapshot#scanMetadata}. */
public final class ProbeBatch extends KeyBatch {
  /** Copies a contract's key behind its ID, and returns the index. A key may occur repeatedly. */
  public int addKey(int contractId, byte[] contractKey, int offset, int length) {
    return appendKey(contractId, contractKey, offset, length);
  }

  /** Copies a whole state key, and returns its index. */
  public int addStateKey(byte[] stateKey, int offset, int length) {
    return appendKey(stateKey[offset], stateKey, offset + 1, length - 1);
  }

  /** {@code integer} matters only if {@code valueLength} is 8. */
  public void setPresent(
      int index, long version, OrganizationSet guards, int valueLength, long integer) {
    setMetadata(index, version, guards, valueLength, integer);
  }

  public void setAbsent(int index) {
    setMetadata(index, Versions.ABSENT, OrganizationSet.EMPTY, 0, 0);
  }
}
