package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageBelowCheckpointTest extends AuditTestBase {
  @TempDir Path checkpoint;

  @BeforeEach
  void damageFirstBlockAfterCheckpoint() throws IOException {
    Path segment = storePeer("damaged").resolve("00000000000000000001.log");
    storePeer("intact");
    assertThat(auditWithCheckpoint().failures()).isEmpty();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[40] ^= 1;
    Files.write(segment, bytes);
    assertThat(runAudit().failures()).isNotEmpty();
  }

  @Test
  void auditFromTheCheckpointReportsTheDamage() throws IOException {
    assertThat(auditWithCheckpoint().failures()).as("failures").isNotEmpty();
  }

  private AuditReport auditWithCheckpoint() throws IOException {
    return Auditor.audit(AuditOptions.of(cluster).withCheckpointDirectory(checkpoint));
  }
}
