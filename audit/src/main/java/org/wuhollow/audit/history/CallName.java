package org.wuhollow.audit.history;

/** Names a call in a finding. */
record CallName(String file, long callId, String function) {
  @Override
  public String toString() {
    return "call " + callId + " (" + function + ") in " + file;
  }
}
