package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.HeaderRecord;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.testsupport.ByteMutator;

/** Mutates what an audit reads besides the peers' blocks. */
class AuditInputFuzzTest extends AuditTestBase {
  private final ByteMutator mutator = new ByteMutator(new Random(1));
  @TempDir private Path directory;

  @BeforeEach
  void storeNodes() throws IOException {
    storePeer("only");
    storeOrderer(encodeHeaderRecord());
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "state"})
  void mutatedCheckpointFileIsRefusedOrChangesNothing(String namePrefix) throws IOException {
    AuditOptions options = AuditOptions.of(cluster).withCheckpointDirectory(directory);
    AuditReport expected = Auditor.audit(options);
    Path file = directory.toFile().listFiles((_, name) -> name.startsWith(namePrefix))[0].toPath();

    int refusalCount =
        mutator.countRefusals(
            ByteString.copyFrom(Files.readAllBytes(file)),
            50,
            mutated -> {
              Files.write(file, mutated.toByteArray());
              AuditReport report = Auditor.audit(options);
              assertThat(report.failures()).isEmpty();
              assertThat(report.commitHash()).isEqualTo(expected.commitHash());
              assertThat(report.flagCounts()).isEqualTo(expected.flagCounts());
            },
            IOException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void mutatedCheckpointWithACorrectDigestIsAuditedOrRefused() throws IOException {
    AuditOptions options = AuditOptions.of(cluster).withCheckpointDirectory(directory);
    assertThat(Auditor.audit(options).isPassed()).isTrue();
    Map<Path, ByteString> originals = new HashMap<>();
    for (String name : LocalFileSystem.INSTANCE.listNames(directory)) {
      Path path = directory.resolve(name);
      originals.put(path, ByteString.copyFrom(Files.readAllBytes(path)));
    }
    Path file = directory.resolve("checkpoint.bin");

    int refusalCount =
        mutator.countRefusals(
            originals.get(file).substring(0, originals.get(file).size() - Digest.BYTES),
            200,
            mutated -> {
              for (Map.Entry<Path, ByteString> original : originals.entrySet()) {
                Files.write(original.getKey(), original.getValue().toByteArray());
              }
              ByteString digest = Digest.compute(Digest.AUDIT_CHECKPOINT, mutated);
              Files.write(file, mutated.concat(digest).toByteArray());
              try {
                Auditor.audit(options);
              } catch (IOException e) {
                assertThat(e).hasMessageContaining(directory.toString());
                throw e;
              }
            },
            IOException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void mutatedSummaryIsComparedOrRefused() throws IOException {
    Path file = directory.resolve("summary.json");
    Auditor.writeSummary(cluster, file);

    int refusalCount =
        mutator.countRefusals(
            ByteString.copyFrom(Files.readAllBytes(file)),
            200,
            mutated -> {
              Files.write(file, mutated.toByteArray());
              Auditor.audit(AuditOptions.of(cluster).withSummaryFiles(List.of(file)));
            },
            IOException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void mutatedHeaderWithACorrectChecksumIsReported() {
    int malformedCount =
        mutator.countRefusals(
            encodeHeaderRecord(),
            50,
            mutated -> {
              storeOrderer(mutated);
              AuditReport report = runAudit();
              ByteString header = HeaderRecord.parseFrom(mutated).getSignedHeader().getHeader();
              assertThat(report.isPassed()).isEqualTo(header.equals(getFirstHeader().getHeader()));
            },
            InvalidProtocolBufferException.class);

    assertThat(malformedCount).isPositive();
  }

  private SignedHeader getFirstHeader() {
    return network.blocks.getFirst().getBlock().getSignedHeader();
  }

  private ByteString encodeHeaderRecord() {
    return HeaderRecord.newBuilder().setSignedHeader(getFirstHeader()).build().toByteString();
  }

  private void storeOrderer(ByteString record) throws IOException {
    Path orderer = cluster.resolve("nodes/orderer");
    LocalFileSystem.INSTANCE.deleteRecursively(orderer);
    Files.writeString(
        Files.createDirectories(orderer).resolve("node.yaml"), "role: orderer\nname: orderer");
    try (SegmentedLog log =
        SegmentedLog.open(
            LocalFileSystem.INSTANCE, orderer.resolve("data/headers"), LogOptions.startingAt(1))) {
      log.append(record.toByteArray());
      log.sync();
    }
  }
}
