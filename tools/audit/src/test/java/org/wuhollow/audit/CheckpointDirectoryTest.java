package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.protocol.StoredBlock;

class CheckpointDirectoryTest extends AuditTestBase {
  @TempDir Path checkpoint;
  @TempDir Path otherHost;
  private AuditOptions options;
  private Path blockDirectory;

  @BeforeEach
  void writeCheckpoint() throws IOException {
    blockDirectory = storePeer("current");
    options = AuditOptions.of(cluster).withCheckpointDirectory(checkpoint);
    assertThat(Auditor.audit(options).failures()).isEmpty();
  }

  @Test
  void overlappingAuditIsRefused() throws IOException {
    List<Throwable> refusals = new ArrayList<>();

    Auditor.audit(
        options.withProgress(_ -> refusals.add(catchThrowable(() -> Auditor.audit(options)))));

    assertThat(refusals)
        .isNotEmpty()
        .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("another audit"));
    assertThat(Auditor.audit(options).checkpointHeight()).isEqualTo(7);
  }

  @Test
  void runsOfAnInterruptedAuditAreDeleted() throws IOException {
    Path run = Files.createFile(checkpoint.resolve("state-1.audit"));

    assertThat(Auditor.audit(options).failures()).isEmpty();

    assertThat(run).doesNotExist();
    assertThat(Auditor.audit(options).checkpointHeight()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersThatEndBelowTheCheckpointAreCompared(boolean isRemote) throws IOException {
    Path host = isRemote ? otherHost : cluster;
    StoredBlock first = network.blocks.getFirst();
    StoredBlock diverged =
        network.blocks.get(1).toBuilder().setCommitHash(first.getCommitHash()).build();
    network.storePeer(host, "lagging", 1, network.blocks.subList(0, 2));
    network.storePeer(host, "diverged", 1, List.of(first, diverged));
    if (isRemote) {
      Path summary = host.resolve("summary.json");
      Auditor.writeSummary(host, summary);
      options = options.withSummaryFiles(List.of(summary));
    }

    assertThat(Auditor.audit(options).failures())
        .filteredOn(failure -> failure.peer() != null)
        .singleElement()
        .asString()
        .startsWith("peer diverged: block 2: ");
  }

  @Test
  void summaryIsReplacedAtomically() throws IOException {
    Path summary = Files.writeString(otherHost.resolve("summary.json"), "previous");

    try (InputStream earlierReader = Files.newInputStream(summary)) {
      Auditor.writeSummary(cluster, summary);

      assertThat(earlierReader).hasContent("previous");
    }
    assertThat(otherHost.toFile().list()).containsExactly("summary.json");
  }

  @Test
  void peerWhoseLastBlockIsOfflineAtTheOthersFails() throws IOException {
    network.storePeer(cluster, "lagging", 1, network.blocks.subList(0, 1));
    Files.delete(blockDirectory.resolve("00000000000000000001.log"));

    assertThat(Auditor.audit(options).failures())
        .singleElement()
        .asString()
        .startsWith("peer lagging: block 1: its last block was not compared");
  }
}
