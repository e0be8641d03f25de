package org.wuhollow.audit.index;

import java.io.Closeable;
import java.io.IOException;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.state.StateView;

/** Compares one generation of a report index with the replay. */
interface GenerationComparison extends AuditObserver, Closeable {
  /** Receives the postings of the generation's runs, before the first block. */
  void addStoredPosting(String name, byte[] posting);

  /** Call this once the replay has passed the generation's heights. */
  boolean matchesReplay() throws IOException;

  @Override
  default void onStart(StateView state, Findings findings) {}

  @Override
  default void close() throws IOException {}
}
