package org.wuhollow.peer.recovery;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.reference.Holder;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Copies the organization's reference index while a peer builds its state. On an old ledger the
 * index is the larger of the two. Whatever it fails to copy is a gap, which the open index fills.
 */
final class ReferencePrefetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReferencePrefetcher.class);

  private final NodeContext context;
  private final Thread thread;
  private volatile long lastHeight = Long.MAX_VALUE;

  ReferencePrefetcher(NodeContext context) {
    this.context = context;
    thread = Threads.createLoop("reference-prefetch", this::copyRuns, context::reportFatalError);
  }

  /** Later calls have no effect. */
  void startOnce() {
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  /** The peer indexes the blocks above {@code ledgerHeight} itself. */
  void awaitCompletion(long ledgerHeight, RecoveryProgress progress) throws InterruptedException {
    lastHeight = ledgerHeight;
    if (thread.isAlive()) {
      progress.setPhase(RecoveryProgress.Phase.FETCHING_REFERENCES);
      thread.join();
    }
  }

  @Override
  public void close() {
    Threads.stopLoop(thread);
  }

  private void copyRuns() throws InterruptedException {
    NodeDefinition self = context.getConfiguration().findPeer(context.getNodeId());
    try {
      if (self != null) {
        IndexFactory.forNode(context, self.getOrganizationId(), () -> new ReferenceClient(context))
            .copyMissingRuns(IndexKind.REFERENCES, Holder::read, () -> lastHeight);
      }
    } catch (IOException e) {
      LOG.warn("Cannot copy the reference index: {}", e.getMessage());
    }
  }
}
