package org.wuhollow.peer.run;

import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;

/** Reaches the {@link RunService} of the other peers of this peer's organization. */
public interface OrganizationPeers {
  OrganizationPeers NONE =
      new OrganizationPeers() {
        @Override
        public List<NodeDefinition> listPeers() {
          return List.of();
        }

        @Override
        public boolean readPages(
            NodeDefinition peer,
            int requestCount,
            IntFunction<ReadReferencePagesRequest> requests,
            ResponseConsumer consumer) {
          return false;
        }

        @Override
        public void closeConnections() {}
      };

  /** Receives each response on the caller's thread, in the order of the requests. */
  @FunctionalInterface
  interface ResponseConsumer {
    void acceptResponse(int index, ReferencePages response) throws IOException;
  }

  /** Returns the peers in the order in which to try them. */
  List<NodeDefinition> listPeers();

  /** Returns false if {@code peer} fails one of the requests. */
  boolean readPages(
      NodeDefinition peer,
      int requestCount,
      IntFunction<ReadReferencePagesRequest> requests,
      ResponseConsumer consumer)
      throws IOException, InterruptedException;

  /** A later request connects again. */
  void closeConnections();
}
