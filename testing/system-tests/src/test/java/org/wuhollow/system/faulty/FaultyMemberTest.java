package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.system.JavaProcesses;
import org.wuhollow.system.TestCluster;

class FaultyMemberTest {
  private static final String FAULTY_MEMBER = "trader1";
  private static final String RECEIPT = "warehouse=warehouse1 serial=1";
  private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

  @TempDir private Path directory;

  @Test
  void otherMembersKeepCommittingAndCanCancelAClaimedOffer() throws Exception {
    try (var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orderers", "1").assertSuccess();
      offerReceipt(cluster);
      Path log = directory.resolve("faulty-member.log");
      Process member = startFaultyMember(cluster, log);
      try {
        long endNanos = System.nanoTime() + FAULT_DURATION.toNanos() / 3;
        List<Duration> latencies = measureDeposits(cluster, () -> System.nanoTime() - endNanos < 0);
        while (!Files.readString(log).contains(MemberClient.ENDORSED_MESSAGE)) {
          assertThat(member.waitFor(Duration.ofMillis(100)))
              .as("the member has ended without claiming the offer")
              .isFalse();
        }
        cluster.invokeGrain("shipper1", "cancel_offer " + RECEIPT).assertSuccess();
        assertThat(member.isAlive()).as("the offer is cancelled during the fault").isTrue();
        latencies.addAll(measureDeposits(cluster, member::isAlive));

        Collections.sort(latencies);
        Duration median = latencies.get(latencies.size() / 2);
        System.out.println("Deposits: median " + median + ", highest " + latencies.getLast());
        System.out.println(Files.readString(log));
        assertThat(median).isLessThan(Duration.ofSeconds(1));
        assertThat(Files.readString(log)).contains("ENDORSEMENTS=").doesNotContain("Exception in");
      } finally {
        member.destroyForcibly();
      }
      for (String name : cluster.getProcesses().listNodeNames()) {
        assertThat(cluster.getProcesses().findPid(name)).as(name).isPresent();
      }
      cluster.assertConsistent();
    }
  }

  private static void offerReceipt(TestCluster cluster) {
    for (String step :
        List.of(
            "warehouse1 register_site site=ames location=IA license=L1",
            "warehouse1 issue_receipt site=ames ticket=T1 serial=1 owner=shipper1 commodity=corn grade=2 gross=56000",
            "bank1 open_account owner=trader1 account=main",
            "bank1 open_account owner=shipper1 account=main",
            "bank1 open_account owner=bank1 account=own",
            "bank1 deposit_cash owner=trader1 account=main amount=5000",
            "shipper1 offer_trade "
                + RECEIPT
                + " buyer=trader1 bank=bank1 account=main price=4000")) {
      String[] parts = step.split(" ", 2);
      cluster.invokeGrain(parts[0], parts[1]).assertSuccess();
    }
  }

  private static Process startFaultyMember(TestCluster cluster, Path log) throws IOException {
    return new ProcessBuilder(
            JavaProcesses.createCommand(
                "-Xmx1g",
                "-XX:MaxDirectMemorySize=3g",
                "-XX:ActiveProcessorCount=2",
                FaultyMember.class.getName(),
                "--dir=" + cluster.getDirectory().getOrganizationPath(FAULTY_MEMBER),
                "--peer-dir=" + cluster.getDirectory().getNode(FAULTY_MEMBER + "-peer1").path(),
                "--duration-s=" + FAULT_DURATION.toSeconds(),
                "--call=settle_trade "
                    + RECEIPT
                    + " price=4000 account=main quantity=56000 site=ames commodity=corn grade=2 unit=lb"))
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static List<Duration> measureDeposits(TestCluster cluster, BooleanSupplier isRunning)
      throws IOException {
    Path bank = cluster.getDirectory().getOrganizationPath("bank1");
    Operation deposit =
        Operation.of(
            ClientIdentity.load(bank, ClientIdentity.ADMIN_NAME),
            "grain",
            "deposit_cash",
            Map.of("owner", "bank1", "account", "own", "amount", "1"));
    List<Duration> latencies = new ArrayList<>();
    try (LedgerClient client = LedgerClient.open(bank)) {
      while (isRunning.getAsBoolean()) {
        long startNanos = System.nanoTime();
        assertThat(client.submit(deposit).join()).isInstanceOf(Outcome.Committed.class);
        latencies.add(Duration.ofNanos(System.nanoTime() - startNanos));
      }
    }
    return latencies;
  }
}
