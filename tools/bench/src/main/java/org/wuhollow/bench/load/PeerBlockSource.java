package org.wuhollow.bench.load;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/** Streams blocks from one of an organization's own peers, and from the next when a stream ends. */
final class PeerBlockSource implements BlockSource {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ROUND_COUNT = 3;

  private final Transport transport;
  private final ReaderCredential credential;
  private final List<NodeDefinition> peers;
  private final String organizationName;
  private @Nullable Iterator<StoredBlock> stream;
  private int peerIndex;
  private long nextHeight = 1;

  PeerBlockSource(OrganizationDirectory organization) throws IOException {
    NetworkConfiguration configuration = UpdatesFile.readConfiguration(organization.getPath());
    organizationName = organization.getName();
    peers = configuration.getPeers(organization.getOrganizationId(configuration));
    // The second peer relays no blocks, unless it is the last one.
    peerIndex = 1 % peers.size();
    credential = organization.signAdminCredential(configuration.getNetworkId());
    transport = organization.openTransport(() -> configuration);
  }

  @Override
  public StoredBlock takeBlock() throws IOException, InterruptedException {
    String problem = "the stream ended";
    for (int attempt = 0; attempt < MAX_ROUND_COUNT * peers.size(); attempt++) {
      try {
        if (stream == null) {
          stream =
              DeliveryServiceGrpc.newBlockingStub(
                      credential.attachTo(transport.getChannel(peers.get(peerIndex).getId())))
                  .deliverCommitted(DeliverRequest.newBuilder().setStartHeight(nextHeight).build());
        }
        if (stream.hasNext()) {
          nextHeight++;
          return stream.next();
        }
      } catch (StatusRuntimeException | IllegalStateException e) {
        problem = e.getMessage();
      }
      stream = null;
      peerIndex = (peerIndex + 1) % peers.size();
      Thread.sleep(RETRY_DELAY);
    }
    throw new IOException(
        String.format(
            Locale.ROOT,
            "no peer of %s serves block %d (%s); check wuhollow cluster status",
            organizationName,
            nextHeight,
            problem));
  }

  @Override
  public void close() {
    transport.close();
  }
}
