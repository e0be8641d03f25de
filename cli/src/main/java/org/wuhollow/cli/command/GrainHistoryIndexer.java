package org.wuhollow.cli.command;

import org.wuhollow.audit.model.HistoryIndexer;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.peer.history.ReplayIndexer;

/** Lets the audit recompute the terms and sums of the bundled grain contract. */
public final class GrainHistoryIndexer extends ReplayIndexer implements HistoryIndexer {
  public GrainHistoryIndexer() {
    super(new GrainContract().getIndexer());
  }
}
