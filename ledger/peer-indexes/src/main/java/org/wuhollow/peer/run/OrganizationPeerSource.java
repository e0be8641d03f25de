package org.wuhollow.peer.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;

/** Copies the runs of other peers of the same organization. */
final class OrganizationPeerSource<E extends RunEntry<E>> implements GapSource<E> {
  private static final Logger LOG = LoggerFactory.getLogger(OrganizationPeerSource.class);

  /** Decides whether the index can use another peer's run now. */
  @FunctionalInterface
  interface RunFilter {
    boolean acceptsRun(HeightSpan span, ByteBuffer headerPage) throws InterruptedException;
  }

  private final OrganizationPeers peers;
  private final IndexKind kind;
  private final RunFilter filter;

  /** Asked first, since the additive runs of two sources could replace each other forever. */
  private int lastSourceId = -1;

  OrganizationPeerSource(OrganizationPeers peers, IndexKind kind, RunFilter filter) {
    this.peers = peers;
    this.kind = kind;
    this.filter = filter;
  }

  @Override
  public boolean fillGap(HeightSpan gap, RunDirectory<E> runs)
      throws IOException, InterruptedException {
    try {
      return copyRun(gap.first(), span -> span.contains(gap.first()), runs);
    } finally {
      peers.closeConnections();
    }
  }

  /**
   * Appends runs until they reach {@code lastHeight}, or no peer has a later one. Under load the
   * latter need never happen, since each request makes its source flush another run.
   */
  void copyLaterRuns(RunDirectory<E> runs, LongSupplier lastHeight)
      throws IOException, InterruptedException {
    try {
      for (boolean hasCopied = true; hasCopied; ) {
        long height =
            runs.listRuns().stream().mapToLong(run -> run.getSpan().last() + 1).max().orElse(0);
        hasCopied =
            height <= lastHeight.getAsLong()
                && copyRun(height, span -> span.last() >= height, runs);
      }
    } finally {
      peers.closeConnections();
    }
  }

  /** Copies the first run that reaches {@code height} at any peer, if its span is accepted. */
  private boolean copyRun(long height, Predicate<HeightSpan> isAccepted, RunDirectory<E> runs)
      throws IOException, InterruptedException {
    List<NodeDefinition> sources = new ArrayList<>(peers.listPeers());
    sources.sort(Comparator.comparing(peer -> peer.getId() != lastSourceId));
    for (NodeDefinition peer : sources) {
      List<ReferencePages> responses = new ArrayList<>();
      try {
        if (peers.readPages(
                peer, 1, _ -> createRequest(height, 0), (_, response) -> responses.add(response))
            && isAccepted.test(getSpan(responses.getFirst()))
            && filter.acceptsRun(
                getSpan(responses.getFirst()),
                responses.getFirst().getHeaderPage().asReadOnlyByteBuffer())) {
          ReferencePages first = responses.getFirst();
          runs.addRun(getSpan(first), file -> copyPages(peer, height, first, file));
          lastSourceId = peer.getId();
          return true;
        }
      } catch (DamagedRunException e) {
        LOG.info(
            "Cannot copy a run of the {} index from {}: {}",
            kind.getLabel(),
            peer.getName(),
            e.getMessage());
      }
    }
    return false;
  }

  private void copyPages(NodeDefinition peer, long height, ReferencePages first, PageFile file)
      throws IOException, InterruptedException {
    writeResponse(first, 0, first, file);
    if (!peers.readPages(
        peer,
        Math.toIntExact((first.getPageCount() - 1) / RunService.RESPONSE_PAGES),
        index -> createRequest(height, index + 1),
        (index, response) -> writeResponse(first, index + 1, response, file))) {
      throw new DamagedRunException(file, "its source failed during the copy");
    }
  }

  private static void writeResponse(
      ReferencePages first, int index, ReferencePages response, PageFile file) throws IOException {
    long firstPage = (long) index * RunService.RESPONSE_PAGES;
    long pageCount = Math.min(RunService.RESPONSE_PAGES, first.getPageCount() - firstPage);
    if (!getSpan(response).equals(file.getSpan())
        || !response.getHeaderPage().equals(first.getHeaderPage())
        || response.getPages().size() != pageCount * PageFile.PAGE_BYTES) {
      throw new DamagedRunException(file, "its source replaced the run during the copy");
    }
    ByteBuffer pages = ByteBuffer.wrap(response.getPages().toByteArray());
    file.verifyPages(firstPage, pages);
    file.writePages(firstPage, pages);
  }

  private ReadReferencePagesRequest createRequest(long height, int index) {
    return ReadReferencePagesRequest.newBuilder()
        .setIsBalanceIndex(kind == IndexKind.BALANCES)
        .setHeight(height)
        .setFirstPage((long) index * RunService.RESPONSE_PAGES)
        .build();
  }

  private static HeightSpan getSpan(ReferencePages response) {
    return new HeightSpan(response.getFirstHeight(), response.getLastHeight());
  }
}
