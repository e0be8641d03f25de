package org.wuhollow.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Checks that a peer's block summary omits no deletion and no step back in time. Its values are
 * upper bounds, so higher ones only make a report read more blocks.
 */
final class BlockSummaryCheck implements AuditObserver {
  /** Describes the blocks above {@code startHeight} and up to {@code endHeight}. */
  private record Summary(
      long startHeight,
      long endHeight,
      long maxStepBackTimeMs,
      Map<Integer, Long> lastDeletionHeights) {}

  private final String peerName;
  private final Path file;
  private final Findings findings;
  private final Summary summary;
  private @Nullable Header previousHeader;

  BlockSummaryCheck(PeerLedger peer, Findings findings) {
    this.findings = findings;
    peerName = peer.name();
    file = peer.directory().resolve("data/block-summary");
    summary = readSummary(peerName, file, findings);
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  /** Also accepts the headers up to a checkpoint, in which logs can overlap. */
  @Override
  public void onBlockStart(Header header) {
    long height = header.height();
    if (previousHeader != null
        && previousHeader.height() == height - 1
        && previousHeader.timeMs() > Math.max(header.timeMs(), summary.maxStepBackTimeMs)
        && height > summary.startHeight
        && height <= summary.endHeight) {
      addFailure(height, "steps back in time");
    }
    previousHeader = header;
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    long height = validated.height();
    for (AppliedChange change : validated.changes()) {
      if (change.after() == null
          && height <= summary.endHeight
          && height
              > summary.lastDeletionHeights.getOrDefault(
                  change.contractId(), summary.startHeight)) {
        addFailure(height, "deletes a key of contract " + change.contractId());
      }
    }
  }

  /** Returns a summary of no blocks for a missing or damaged file, as the peer does. */
  private static Summary readSummary(String peerName, Path file, Findings findings) {
    try {
      var fields = new Decoder(AtomicFiles.readPayload(file));
      if (fields.hasRemaining()) {
        var summary =
            new Summary(
                fields.readUvarint(), fields.readUvarint(), fields.readUvarint(), new HashMap<>());
        while (fields.hasRemaining()) {
          summary.lastDeletionHeights.put(fields.readInt(), fields.readUvarint());
        }
        return summary;
      }
    } catch (BadDataException | IOException e) {
      findings.addWarning(
          peerName, file + " is damaged, which the peer repairs at its start: " + e.getMessage());
    }
    return new Summary(0, 0, 0, Map.of());
  }

  private void addFailure(long height, String omittedEvent) {
    findings.addFailure(
        peerName,
        height,
        "it %s, which %s omits; delete that file while the peer is stopped"
            .formatted(omittedEvent, file));
  }
}
