package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/** Three members trade and lend among themselves, and then sign mutations of those transactions. */
record MutationScenario(TestCluster cluster) {
  private static final List<String> FAULTY_MEMBERS = List.of("bank1", "warehouse1", "trader1");
  private static final int BUNDLE_COUNT = 20;
  private static final int TRANSACTIONS_PER_BUNDLE = 40;

  /** Returns the height of the last original. The mutations follow it. */
  long submitMutations(long startHeight) throws Exception {
    long endHeight = commitOriginals();
    OrganizationDirectory bank = cluster.getDirectory().loadOrganization("bank1");
    NetworkConfiguration configuration = bank.loadGenesisConfiguration();
    SortedMap<Integer, SigningKey> peerKeys = new TreeMap<>();
    SortedMap<Integer, SigningKey> adminKeys = new TreeMap<>();
    for (String name : FAULTY_MEMBERS) {
      NodeDirectory peer = cluster.getDirectory().getNode(name + "-peer1");
      peerKeys.put(peer.loadSettings().nodeId(), peer.loadSigningKey());
      OrganizationDirectory member = cluster.getDirectory().loadOrganization(name);
      adminKeys.put(member.getOrganizationId(configuration), member.loadAdminKey());
    }
    var random = new Random(1);
    var mutator = new TransactionMutator(configuration, random);
    try (Transport transport = bank.openTransport(() -> configuration)) {
      List<BundleEntry.Transaction> originals =
          readTransactions(bank, transport, startHeight, endHeight);
      for (int count = ByteMutator.scaleIterationCount(BUNDLE_COUNT); count > 0; count--) {
        List<BundleEntry.Transaction> entries = new ArrayList<>();
        while (entries.size() < TRANSACTIONS_PER_BUNDLE) {
          var mutation = mutator.mutateTransaction(originals.get(random.nextInt(originals.size())));
          entries.add(
              ForgedBundles.signEntry(
                  configuration.getNetworkId(),
                  adminKeys.get(mutation.proposal().organizationId()),
                  mutation.proposal().encode(),
                  mutation.result()));
        }
        ForgedBundles.submitBundle(
            transport,
            configuration,
            ForgedBundles.endorseEntries(configuration.getNetworkId(), peerKeys, entries).encode());
      }
    }
    return endHeight;
  }

  private long commitOriginals() throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofDays(90)).truncatedTo(ChronoUnit.SECONDS);
    commitCall("warehouse1", "register_site site=ames location=Iowa license=L1");
    for (int serial = 1; serial <= 4; serial++) {
      commitCall(
          "warehouse1",
          "issue_receipt site=ames owner=trader1 commodity=corn grade=2 gross=5600 ticket=t%s serial=%s"
              .formatted(serial, serial));
    }
    for (String owner : FAULTY_MEMBERS) {
      commitCall("bank1", "open_account account=main owner=" + owner);
    }
    commitCall("bank1", "deposit_cash owner=bank1 account=main amount=1000");
    commitCall("bank1", "deposit_cash owner=warehouse1 account=main amount=700");
    String receipt = " warehouse=warehouse1 serial=";
    commitCall(
        "trader1", "offer_trade buyer=warehouse1 price=250 bank=bank1 account=main" + receipt + 1);
    commitCall(
        "warehouse1",
        "settle_trade price=250 account=main quantity=5600 unit=lb commodity=corn grade=2 site=ames"
            + receipt
            + 1);
    commitCall(
        "trader1",
        "request_loan bank=bank1 loan=first receipts=warehouse1/2 principal=100 account=main maturity="
            + deadline);
    commitCall("bank1", "open_loan borrower=trader1 loan=first bank_account=main");
    commitCall("trader1", "dispute_loan bank=bank1 loan=first");
    commitCall(
        "warehouse1",
        "request_credit bank=bank1 credit=first beneficiary=trader1 amount=50 commodity=corn quantity=1 account=main expires="
            + deadline);
    commitCall("bank1", "open_credit applicant=warehouse1 beneficiary=trader1 credit=first");
    commitCall("trader1", "pledge_receipt bank=bank1" + receipt + 3);
    return commitCall("trader1", "redeem_receipt" + receipt + 4);
  }

  /** Waits for all peers, since the next call can be another member's. */
  private long commitCall(String memberName, String call) throws Exception {
    long height =
        cluster.invokeGrain(memberName, call).assertSuccess().parseJson().path("height").asLong();
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getDirectory().listNodeNames(), TestCluster.TIMEOUT);
    return height;
  }

  private static List<BundleEntry.Transaction> readTransactions(
      OrganizationDirectory bank, Transport transport, long startHeight, long endHeight)
      throws IOException {
    NetworkConfiguration configuration = transport.getConfiguration();
    List<BundleEntry.Transaction> entries = new ArrayList<>();
    DeliveryServiceGrpc.newBlockingStub(
            bank.signAdminCredential(configuration.getNetworkId())
                .attachTo(transport.getChannel(configuration.findNode("bank1-peer1").getId())))
        .withDeadlineAfter(TestCluster.TIMEOUT)
        .deliverCommitted(
            DeliverRequest.newBuilder().setStartHeight(startHeight).setEndHeight(endHeight).build())
        .forEachRemaining(
            block ->
                StoredTransaction.decodeAll(block).stream()
                    .filter(stored -> stored.findValidEntry() != null)
                    .forEach(stored -> entries.add(stored.findValidEntry())));
    assertThat(entries).hasSizeGreaterThan(15);
    return entries;
  }
}
