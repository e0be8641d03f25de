package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.grain.QueryAnswers;
import org.wuhollow.audit.history.HistoryChecker;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryHeader;

class QueryAnswersTest extends AuditTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"T2", "t-02"})
  void expectsTheWarehousesMemoForAnySpellingOfTheTicket(String ticket) {
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 serial=2 memo=insured ticket="
            + ticket);

    CallModel.Answer answer =
        createAnswers().prepareAnswer(ELEVATOR, "get_receipt", List.of("1", "2"));

    assertThat(answer.formatter().get().path("memo").asText()).isEqualTo("insured");
  }

  /** An escaped memo has 96 KiB, so the 22nd row exceeds 2 MiB. */
  @Test
  void acceptsAShortPageOnlyIfItEndsAtTheSizeLimit() throws IOException {
    for (int serial = 100; serial < 125; serial++) {
      network.commit(
          ELEVATOR,
          "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 serial=%s ticket=T%s memo=%s"
              .formatted(serial, serial, "\u0001".repeat(16 << 10)));
    }

    assertThat(listSizeLimitedPages(100))
        .singleElement()
        .satisfies(
            page -> {
              assertThat(page.path("receipts").size()).isEqualTo(22);
              assertThat(page.path("next_serial").asText()).isEqualTo("122");
            });
    assertThat(listSizeLimitedPages(103)).isEmpty();

    ObjectNode page = listSizeLimitedPages(100).getFirst();
    assertThat(auditRecordedPage(page).failures()).isEmpty();
    page.put("next_serial", "121").withArrayProperty("receipts").remove(21);
    assertThat(auditRecordedPage(page).failures())
        .singleElement()
        .asString()
        .contains("differs from the state");
  }

  /** Audits a history in which list_receipts from serial 100 returned {@code page}. */
  private AuditReport auditRecordedPage(ObjectNode page) throws IOException {
    ContractDefinition contract = network.genesis.getConfiguration().getContracts(0);
    int functionId =
        contract.getFunctionsList().stream()
            .map(FunctionDefinition::getName)
            .toList()
            .indexOf("list_receipts");
    var header =
        HistoryHeader.newBuilder()
            .setNetworkId(Digest.compute(Digest.NETWORK_ID, network.genesis.toByteString()))
            .setContract(contract);
    header.getContractBuilder().getFunctionsBuilder(functionId).setIsQuery(true);
    var call =
        HistoryEvent.Call.newBuilder()
            .setFunctionId(functionId)
            .addAllArguments(List.of("1", "100", "100"));
    var result =
        HistoryEvent.Result.newBuilder()
            .setKind(HistoryEvent.Result.Kind.ANSWERED)
            .setHeight(network.blocks.size())
            .setValue(ByteString.copyFromUtf8(page.toString()));
    Path host = Files.createTempDirectory(cluster, "host");
    network.storePeer(host, "only", 1, network.blocks);
    Path history = host.resolve("history");
    try (OutputStream output = Files.newOutputStream(history)) {
      output.write(new byte[] {'W', 'H', 'H', 'I', 0, 0, 0, 1});
      header.build().writeDelimitedTo(output);
      HistoryEvent.newBuilder().setCallId(1).setCall(call).build().writeDelimitedTo(output);
      HistoryEvent.newBuilder().setCallId(1).setResult(result).build().writeDelimitedTo(output);
    }
    return Auditor.audit(
        AuditOptions.of(host)
            .withObservers(List.of(HistoryChecker.load(host, List.of(history), _ -> {}))));
  }

  private QueryAnswers createAnswers() {
    return new QueryAnswers(
        network.state,
        network.genesis.getConfiguration(),
        new SecretOpener(network.secrets.networkId, cluster));
  }

  private List<ObjectNode> listSizeLimitedPages(int fromSerial) {
    return QueryAnswers.listSizeLimitedPages(
        createAnswers()
            .prepareAnswer(
                ELEVATOR, "list_receipts", List.of("1", Integer.toString(fromSerial), "100"))
            .formatter()
            .get());
  }
}
