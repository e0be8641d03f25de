package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/**
 * Three members trade and lend among themselves, and then sign mutations of those transactions.
 *
 * @param isAtomic whether the originals are atomic transactions, of customers, shipments and
 *     corrections too, whose calls, secrets and payments are mutated as well
 */
record MutationScenario(TestCluster cluster, boolean isAtomic) {
  private static final List<String> FAULTY_MEMBERS = List.of("bank1", "warehouse1", "trader1");
  private static final int BUNDLE_COUNT = 20;
  private static final int TRANSACTIONS_PER_BUNDLE = 40;

  /** Returns the height of the last original. The mutations follow it. */
  long submitMutations(long startHeight) throws Exception {
    long endHeight = isAtomic ? commitAtomicOriginals() : commitOriginals();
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
    var compositions = new CompositionMutator(OrganizationSet.copyOf(adminKeys.keySet()), random);
    try (Transport transport = bank.openTransport(() -> configuration)) {
      List<BundleEntry.Transaction> originals =
          readTransactions(bank, transport, startHeight, endHeight);
      for (int count = ByteMutator.scaleIterationCount(BUNDLE_COUNT); count > 0; count--) {
        List<BundleEntry.Transaction> entries = new ArrayList<>();
        while (entries.size() < TRANSACTIONS_PER_BUNDLE) {
          BundleEntry.Transaction original = originals.get(random.nextInt(originals.size()));
          var mutation =
              mutator.mutateTransaction(
                  isAtomic ? compositions.mutateTransaction(original) : original);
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

  /** The correct member trader2 is a buyer, and so a reader of secret prices. */
  private long commitAtomicOriginals() throws Exception {
    String issue =
        "issue_receipt site=ames owner=trader1 customer=ann commodity=corn grade=2 gross=5600 memo=dry ticket=t%1$s serial=%1$s documents=scale:"
            + "0".repeat(64);
    String receipt = " warehouse=warehouse1 customer=ann serial=";
    String account = " owner=trader1 customer=ann account=main";
    String offer = "offer_trade buyer=trader2 price=250 bank=bank1 account=main" + receipt;
    commitCalls(
        "warehouse1",
        "register_site site=ames location=Iowa license=L1",
        "register_site site=boone location=Iowa license=L2",
        issue.formatted(1));
    commitCalls("warehouse1", issue.formatted(2), issue.formatted(3));
    commitCalls("warehouse1", issue.formatted(4), issue.formatted(5));
    commitCalls("bank1", "open_account" + account, "open_account owner=bank1 account=main");
    commitCalls("bank1", "deposit_cash amount=700" + account, "deposit_cash amount=0.01" + account);
    commitCalls("bank1", "freeze_account" + account, "unfreeze_account" + account);
    commitCalls(
        "trader1",
        "transfer_cash bank=bank1 account=main customer=ann to=bank1 to_account=main amount=5",
        "request_withdrawal bank=bank1 withdrawal=first account=main customer=ann amount=6");
    commitCalls(
        "bank1",
        "request_reversal reversal=first amount=7 reason=typo" + account,
        "confirm_withdrawal owner=trader1 withdrawal=first");
    commitCalls("trader1", offer + 1, offer + 2);
    commitCalls("trader1", "cancel_offer" + receipt + 1, offer + 1);
    commitCalls(
        "trader1",
        "split_receipt quantities=600 new_serials=100000000001,100000000002" + receipt + 2,
        "merge_receipts warehouse=warehouse1 customer=ann serials=100000000001,100000000002");
    commitCalls(
        "trader1",
        "transfer_receipt to=trader1 to_customer=bob" + receipt + 3,
        "redeem_receipt warehouse=warehouse1 customer=bob serial=3 quantity=100");
    commitCalls(
        "warehouse1",
        "request_correction correction=first serial=4 reason=typo new_serial=6 quantity=5000",
        "adjust_stock site=ames commodity=corn measured=20000 reason=count");
    commitCalls(
        "trader1",
        "approve_correction warehouse=warehouse1 correction=first customer=ann",
        "ship_lot shipper=shipper1 shipment=first destination=warehouse1 destination_site=boone"
            + receipt
            + 5);
    commitCalls(
        "trader1",
        "request_loan bank=bank1 loan=first receipts=warehouse1/6 principal=1 account=main customer=ann maturity=2099-01-01T00:00:00Z",
        "pledge_receipt bank=bank1" + receipt + 1);
    return commitCalls(
        "bank1",
        "open_loan borrower=trader1 loan=first bank_account=main",
        "release_pledge warehouse=warehouse1 serial=1");
  }

  private long commitCalls(String memberName, String... calls) throws Exception {
    ObjectNode request = JsonNodeFactory.instance.objectNode();
    ArrayNode operations = request.putArray("operations");
    for (String call : calls) {
      List<String> words = List.of(call.split(" ", -1));
      ObjectNode arguments =
          operations
              .addObject()
              .put("contract", "grain")
              .put("function", words.getFirst())
              .putObject("arguments");
      words.stream()
          .skip(1)
          .map(word -> word.split("=", 2))
          .forEach(pair -> arguments.put(pair[0], pair[1]));
    }
    Path file = cluster.getDirectory().getOrganizationPath(memberName).resolve("operations.json");
    Files.writeString(file, request.toString());
    return waitForAllPeers(
        cluster.runCommand("invoke-all --json --as " + memberName, file.toString()));
  }

  private long commitCall(String memberName, String call) throws Exception {
    return waitForAllPeers(cluster.invokeGrain(memberName, call));
  }

  /** Returns the height of {@code result}. The next call can be another member's. */
  private long waitForAllPeers(CommandResult result) throws Exception {
    long height = result.assertSuccess().parseJson().path("height").asLong();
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
