package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.SELLER;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.audit.grain.QueryAnswers;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.ValidityFlag;

/** Histories of an offer at 47.10. */
class ConfidentialHistoryTest extends AuditTestBase {
  private TestNetwork.Draft offer;

  ConfidentialHistoryTest() {
    super(TestNetwork.createConfidential());
  }

  @BeforeEach
  void commitOffer() {
    offer =
        network.simulate(
            SELLER, "offer_trade buyer=buyer price=47.10 bank=bank account=main" + RECEIPT);
    assertThat(network.commit(offer)).containsExactly(ValidityFlag.VALID);
  }

  @Test
  void comparesASecretArgumentOnlyWithAKey() throws IOException {
    assertThat(auditOffer("47.11", "main")).isEmpty();
    assertThat(auditOffer("47.10", "other")).hasSize(1);

    network.secrets.storePrivateKey(cluster, BUYER);
    assertThat(auditOffer("47.10", "main")).isEmpty();
    assertThat(auditOffer("47.11", "main"))
        .singleElement()
        .asString()
        .contains("another caller, function or arguments");
  }

  @Test
  void comparesAReadPriceOnlyWithAKey() throws IOException {
    assertThat(auditRead(BUYER, "47.11")).isEmpty();

    network.secrets.storePrivateKey(cluster, SELLER);
    assertThat(auditRead(BUYER, "47.10")).isEmpty();
    assertThat(auditRead(BUYER, "47.11"))
        .singleElement()
        .asString()
        .contains("in a price")
        .doesNotContain("47.1");
    assertThat(auditRead(BUYER, null))
        .singleElement()
        .asString()
        .contains("which gives")
        .doesNotContain("47.1");
  }

  @Test
  void findsAPriceInTheAnswerToANonReaderWithoutAnyKey() throws IOException {
    assertThat(auditRead(BANK, null)).isEmpty();
    assertThat(auditRead(BANK, "47.10"))
        .singleElement()
        .asString()
        .contains("differs from the state");
  }

  @Test
  void comparesAReadBalanceWithThePaymentsUpToItsHeight() throws IOException {
    network.commit(BUYER, "withdraw_cash bank=bank account=main amount=120.05");
    assertThat(auditBalanceRead(BUYER, "500.00")).isEmpty();
    assertThat(auditBalanceRead(SELLER, null)).isEmpty();
    assertThat(auditBalanceRead(SELLER, "379.95")).hasSize(1);

    network.secrets.storePrivateKey(cluster, BANK);
    assertThat(auditBalanceRead(BUYER, "379.95")).isEmpty();
    assertThat(auditBalanceRead(BUYER, "500.00"))
        .singleElement()
        // The name of the temporary directory has random digits.
        .extracting(finding -> finding.toString().replace(cluster.toString(), ""))
        .asString()
        .contains("in a balance")
        .doesNotContain("379");
  }

  private List<Finding> auditBalanceRead(int callerId, String balance) throws IOException {
    ObjectNode answer =
        JsonNodeFactory.instance
            .objectNode()
            .put("bank", "bank")
            .put("owner", "buyer")
            .put("account", "main")
            .put("balance", balance)
            .put("currency", "USD");
    List<String> arguments =
        List.of(Integer.toString(BANK), Integer.toString(BUYER), "main", "", "");
    return auditRecordedCall(callerId, "get_account", arguments, createAnswer(answer)).failures();
  }

  private List<Finding> auditOffer(String price, String account) throws IOException {
    var result =
        HistoryEvent.Result.newBuilder()
            .setKind(HistoryEvent.Result.Kind.COMMITTED)
            .setTransactionId(offer.transactionId);
    return auditRecordedCall(
            SELLER,
            "offer_trade",
            List.of("elevator", "1", "buyer", price, "bank", account),
            result)
        .failures();
  }

  private List<Finding> auditRead(int callerId, String price) throws IOException {
    List<String> arguments = List.of("1", "1");
    ObjectNode answer =
        new QueryAnswers(
                network.state,
                network.genesis.getConfiguration(),
                new SecretOpener(network.secrets.networkId, cluster),
                PaymentSums.UNKNOWN)
            .prepareAnswer(callerId, "get_receipt", arguments)
            .formatter()
            .get();
    answer.withObjectProperty("offer").put("price", price);
    return auditRecordedCall(callerId, "get_receipt", arguments, createAnswer(answer)).failures();
  }
}
