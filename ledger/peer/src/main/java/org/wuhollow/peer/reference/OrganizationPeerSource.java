package org.wuhollow.peer.reference;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;
import org.wuhollow.protocol.ReferenceServiceGrpc;

/** Fills a gap with a copy of a run of another peer of the same organization. */
final class OrganizationPeerSource implements GapSource {
  private static final Logger LOG = LoggerFactory.getLogger(OrganizationPeerSource.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Supplier<List<NodeDefinition>> peers;
  private final IntFunction<ManagedChannel> channelFactory;

  OrganizationPeerSource(
      Supplier<List<NodeDefinition>> peers, IntFunction<ManagedChannel> channelFactory) {
    this.peers = peers;
    this.channelFactory = channelFactory;
  }

  @Override
  public boolean fillGap(HeightSpan gap, RunDirectory runs)
      throws IOException, InterruptedException {
    // Clients prefer the first peers.
    for (NodeDefinition peer : peers.get().reversed()) {
      ManagedChannel channel = channelFactory.apply(peer.getId());
      try {
        // An index without a first run also lacks the source's run for height 0, if there is one.
        boolean hasEarlierRun =
            runs.listRuns().stream().anyMatch(run -> run.getSpan().first() < gap.first());
        long height = hasEarlierRun ? gap.first() : 0;
        ReferencePages first = readPages(channel, height, 0);
        if (first.getFirstHeight() <= gap.first() && first.getLastHeight() >= height) {
          runs.addRun(getSpan(first), file -> copyRun(channel, height, first, file));
          return true;
        }
      } catch (StatusRuntimeException | DamagedRunException e) {
        LOG.debug(
            "{} gave no references for height {}: {}", peer.getName(), gap.first(), e.getMessage());
      } finally {
        channel.shutdownNow();
      }
    }
    return false;
  }

  private static void copyRun(
      ManagedChannel channel, long height, ReferencePages first, PageFile file) throws IOException {
    for (long page = 0; page < first.getPageCount(); ) {
      ReferencePages response = page == 0 ? first : readPages(channel, height, page);
      int sizeBytes = response.getPages().size();
      if (!getSpan(response).equals(file.getSpan())
          || !response.getHeaderPage().equals(first.getHeaderPage())
          || sizeBytes == 0
          || sizeBytes % PageFile.PAGE_BYTES != 0) {
        throw new DamagedRunException(file, "its source replaced the run during the copy");
      }
      ByteBuffer pages = ByteBuffer.wrap(response.getPages().toByteArray());
      file.verifyPages(page, pages);
      file.writePages(page, pages);
      page += sizeBytes / PageFile.PAGE_BYTES;
    }
  }

  private static ReferencePages readPages(ManagedChannel channel, long height, long firstPage) {
    return ReferenceServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(REQUEST_TIMEOUT)
        .readReferencePages(
            ReadReferencePagesRequest.newBuilder()
                .setHeight(height)
                .setFirstPage(firstPage)
                .build());
  }

  private static HeightSpan getSpan(ReferencePages response) {
    return new HeightSpan(response.getFirstHeight(), response.getLastHeight());
  }
}
