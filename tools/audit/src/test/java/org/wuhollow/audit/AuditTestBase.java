package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.audit.history.HistoryChecker;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryHeader;
import org.wuhollow.protocol.ValidityFlag;

/** Seven blocks, after which seller holds receipt elevator/1, and buyer and bank have cash. */
abstract class AuditTestBase {
  static final String RECEIPT = " warehouse=elevator serial=1";

  final TestNetwork network;
  @TempDir Path cluster;

  AuditTestBase() {
    this(new TestNetwork());
  }

  AuditTestBase(TestNetwork network) {
    this.network = network;
  }

  @BeforeEach
  void commitOpeningBlocks() {
    network.commit(ELEVATOR, "register_site site=ames location=Iowa license=L1");
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames ticket=T1 serial=1 owner=seller commodity=corn grade=2 gross=1000");
    for (String owner : List.of("seller", "buyer", "bank")) {
      network.commit(BANK, "open_account account=main owner=" + owner);
    }
    network.commit(BANK, "deposit_cash owner=buyer account=main amount=500");
    network.commit(BANK, "deposit_cash owner=bank account=main amount=500.25");
  }

  Path storePeer(String name) throws IOException {
    return network.storePeer(cluster, name, 1, network.blocks);
  }

  HistoryEvent.Result.Builder createAnswer(ObjectNode json) {
    return HistoryEvent.Result.newBuilder()
        .setKind(HistoryEvent.Result.Kind.ANSWERED)
        .setValue(ByteString.copyFromUtf8(json.toString()));
  }

  /** Audits a history of one call through a gateway, whose result has the last block's height. */
  AuditReport auditRecordedCall(
      int callerId, String function, List<String> arguments, HistoryEvent.Result.Builder result)
      throws IOException {
    ContractDefinition contract = network.genesis.getConfiguration().getContracts(0);
    int functionId =
        contract.getFunctionsList().stream()
            .map(FunctionDefinition::getName)
            .toList()
            .indexOf(function);
    var header =
        HistoryHeader.newBuilder().setNetworkId(network.secrets.networkId).setContract(contract);
    header
        .getContractBuilder()
        .getFunctionsBuilder(functionId)
        .setIsQuery(result.getKind() == HistoryEvent.Result.Kind.ANSWERED);
    var call =
        HistoryEvent.Call.newBuilder()
            .setOrganizationId(callerId)
            .setIdentity("admin")
            .setIsViaGateway(true)
            .setFunctionId(functionId)
            .addAllArguments(arguments);
    if (Files.notExists(cluster.resolve("nodes"))) {
      storePeer("only");
    }
    Path history = cluster.resolve("history");
    try (OutputStream output = Files.newOutputStream(history)) {
      output.write(new byte[] {'W', 'H', 'H', 'I', 0, 0, 0, 1});
      header.build().writeDelimitedTo(output);
      HistoryEvent.newBuilder().setCallId(1).setCall(call).build().writeDelimitedTo(output);
      HistoryEvent.newBuilder()
          .setCallId(1)
          .setResult(result.setHeight(network.blocks.size()))
          .build()
          .writeDelimitedTo(output);
    }
    return Auditor.audit(
        AuditOptions.of(cluster)
            .withObservers(List.of(HistoryChecker.load(cluster, List.of(history), _ -> {}))));
  }

  /**
   * Commits a falsified transaction that every organization endorses, and expects the audit to name
   * it.
   */
  void assertViolation(TestNetwork.Draft draft, String expectedMessage) throws IOException {
    assertThat(network.commit(draft)).containsExactly(ValidityFlag.VALID);
    storePeer("only");
    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .startsWith("block " + network.blocks.size() + ": transaction 0")
        .contains(expectedMessage);
  }

  AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(cluster));
  }
}
