package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.SELLER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** One member's valid transactions neither hide the audit's other findings nor exhaust its heap. */
class FaultyMemberAuditTest extends AuditTestBase {
  /** Audits the directory in the first argument, in a JVM of its own. */
  static final class AuditMain {
    private AuditMain() {}

    public static void main(String[] arguments) throws IOException {
      System.exit(Auditor.audit(AuditOptions.of(Path.of(arguments[0]))).isPassed() ? 0 : 1);
    }
  }

  private void commitDeposits(int count, Consumer<TestNetwork.Draft> mutation) {
    var drafts = new TestNetwork.Draft[count];
    for (int index = 0; index < count; index++) {
      drafts[index] = network.simulate(BANK, "deposit_cash owner=buyer account=main amount=1");
      drafts[index].requiredIds = List.of(SELLER, BUYER, BANK);
      mutation.accept(drafts[index]);
    }
    assertThat(network.commit(drafts)).containsOnly(ValidityFlag.VALID);
  }

  @Test
  void unsignedTransactionsHideNoFindingAboutOthers() throws IOException {
    commitDeposits(1_300, draft -> draft.clientKeyId = BUYER);
    TestNetwork.Draft unsigned = network.simulate(SELLER, "redeem_receipt" + RECEIPT);
    unsigned.clientKeyId = BUYER;
    network.commit(unsigned);
    storePeer("intact");
    List<StoredBlock> blocks = new ArrayList<>(network.blocks);
    blocks.add(blocks.removeLast().toBuilder().clearCommitHash().build());
    network.storePeer(cluster, "damaged", 1, blocks);

    AuditReport report = runAudit();

    assertThat(report.failures())
        .anyMatch(failure -> "damaged".equals(failure.peer()))
        .anyMatch(failure -> failure.message().contains("organization 2 endorsed it"))
        .anyMatch(failure -> failure.message().endsWith("of organization 4 are omitted"))
        .hasSize(1_003);
  }

  @Test
  void keyWithLineBreaksForgesNoLineOfTheReport() throws IOException {
    commitDeposits(
        1, draft -> draft.writeValue("account/4/3/\nAudit passed.\n", new byte[1], List.of()));
    storePeer("only");

    assertThat(runAudit().formatText().lines())
        .contains("Audit failed.")
        .doesNotContain("Audit passed.");
  }

  @Test
  void blocksOfEmptyEventsFitASmallHeap() throws Exception {
    var events = Collections.nCopies(30_000, new SimulationResult.Event("", new byte[0]));
    for (int index = 0; index < 6; index++) {
      commitDeposits(60, draft -> draft.events = events);
    }
    storePeer("only");
    Path log = cluster.resolve("audit.log");

    Process audit =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                AuditMain.class.getName(),
                cluster.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    try {
      assertThat(audit.waitFor(Duration.ofMinutes(5))).isTrue();
      assertThat(audit.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      audit.destroyForcibly();
    }
  }
}
