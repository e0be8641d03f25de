package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.HeaderRecord;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

class OrdererComparisonTest extends AuditTestBase {
  private static final int NO_FORK = Integer.MAX_VALUE;

  @Test
  void findsTheFirstBlockAtWhichAnOrdererDiffersFromThePeers() throws IOException {
    storePeer("only");
    storeOrderer(cluster, "equal", 7, NO_FORK);
    storeOrderer(cluster, "lagging", 2, NO_FORK);
    assertThat(runAudit().failures()).isEmpty();

    storeOrderer(cluster, "restored", 6, 5);

    assertThat(runAudit().failures())
        .map(Finding::toString)
        .containsExactly(
            "block 5: the chain forks: orderer restored and the peers hold different blocks");
  }

  @Test
  void comparesOrderersOfOtherHostsAboveThePeersHeight(@TempDir Path otherHost) throws IOException {
    network.storePeer(cluster, "only", 1, network.blocks.subList(0, 3));
    storeOrderer(cluster, "local", 7, NO_FORK);
    Path remote = storeOrderer(otherHost, "remote", 7, 6);
    Files.copy(cluster.resolve("genesis.bin"), remote.resolve("genesis.bin"));
    Path summary = otherHost.resolve("summary.json");
    Auditor.writeSummary(remote, summary);

    AuditReport report = Auditor.audit(AuditOptions.of(cluster).withSummaryFiles(List.of(summary)));

    assertThat(report.failures())
        .map(Finding::toString)
        .containsExactly(
            "block 6: the chain forks: orderer remote and orderer local hold different blocks");
  }

  @Test
  void comparesOrderersThatEndBelowTheCheckpoint(@TempDir Path checkpoint) throws IOException {
    storePeer("only");
    AuditOptions options = AuditOptions.of(cluster).withCheckpointDirectory(checkpoint);
    Auditor.audit(options);
    storeOrderer(cluster, "lagging", 2, NO_FORK);
    storeOrderer(cluster, "restored", 6, 5);

    assertThat(Auditor.audit(options).failures())
        .map(Finding::toString)
        .containsExactly(
            "block 6: the last header of orderer restored differs from the checkpoint's ledger");
  }

  @Test
  void unreadableHeadersFail() throws IOException {
    storePeer("only");
    Path segment =
        storeOrderer(cluster, "restored", 6, 5).resolve("data/headers/00000000000000000001.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[40] ^= 1;
    Files.write(segment, bytes);

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .startsWith("block 1: orderer restored: not all of its headers were compared");
  }

  private Path storeOrderer(Path host, String name, int lastHeight, int forkHeight)
      throws IOException {
    Path directory = Files.createDirectories(host.resolve("nodes").resolve(name));
    Files.writeString(directory.resolve("node.yaml"), "role: orderer\nname: " + name);
    try (SegmentedLog log =
        SegmentedLog.open(
            LocalFileSystem.INSTANCE,
            directory.resolve("data/headers"),
            LogOptions.startingAt(1))) {
      for (int height = 1; height <= lastHeight; height++) {
        SignedHeader header =
            height < forkHeight
                ? network.blocks.get(height - 1).getBlock().getSignedHeader()
                : SignedHeader.getDefaultInstance();
        log.append(HeaderRecord.newBuilder().setSignedHeader(header).build().toByteArray());
      }
      log.sync();
    }
    return directory;
  }
}
