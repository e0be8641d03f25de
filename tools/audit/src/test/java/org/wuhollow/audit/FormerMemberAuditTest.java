package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ALL_IDS;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BARGE;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;
import static org.wuhollow.audit.TestNetwork.SELLER;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.protocol.Configuration;

/** The grain invariants that depend on whether an organization is still a member. */
class FormerMemberAuditTest extends AuditTestBase {
  private static final String REFUSE =
      "decide_credit credit=C1 decision=refuse discrepancies=issuer";
  private static final String DIVERT =
      "divert_shipment shipper=barge shipment=B1 destination=barge destination_site=gulf";

  @Test
  void passesEnforcementDespiteAFormerMembersTender() throws IOException {
    network.commit(
        SELLER,
        "request_loan bank=bank loan=L1 receipts=elevator/1 principal=100 account=main maturity=1000");
    network.commit(BANK, "open_loan borrower=seller bank_account=main loan=L1");
    network.commit(SELLER, "tender_repayment bank=bank loan=L1");
    removeMember(SELLER);
    network.timestampMs = 1000;

    assertThat(auditCall(BANK, "enforce_loan loan=L1")).isEmpty();
  }

  @Test
  void passesTheRefusalOfAFrozenTitle() throws IOException {
    presentReceipt();
    removeMember(ELEVATOR);

    assertThat(auditCall(BANK, REFUSE)).isEmpty();
  }

  @Test
  void findsARefusalThatKeepsAMembersTitle() throws IOException {
    presentReceipt();
    omitFromSimulations(ELEVATOR);

    assertThat(auditCall(BANK, REFUSE)).singleElement().asString().contains("exactly one title");
  }

  @Test
  void passesADiversionFromAFormerMember() throws IOException {
    shipReceipt();
    removeMember(ELEVATOR);

    assertThat(auditCall(SELLER, DIVERT)).isEmpty();
  }

  @Test
  void findsADiversionFromAWarehouseOfTheNetwork() throws IOException {
    shipReceipt();
    omitFromSimulations(ELEVATOR);

    assertThat(auditCall(SELLER, DIVERT)).singleElement().asString().contains("the route");
  }

  private void presentReceipt() {
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=200 commodity=corn quantity=1000 expires=9000 account=main");
    network.commit(BANK, "open_credit applicant=buyer beneficiary=seller credit=C1");
    network.commit(SELLER, "present_documents bank=bank credit=C1 account=main" + RECEIPT);
  }

  private void shipReceipt() {
    network.commit(BARGE, "register_site site=gulf location=Texas license=L2");
    network.commit(
        SELLER,
        "ship_lot shipper=barge shipment=B1 destination=elevator destination_site=ames" + RECEIPT);
    network.commit(BARGE, "accept_shipment shipment=B1");
  }

  private void removeMember(int organizationId) {
    Configuration.Builder next =
        network.genesis.getConfiguration().toBuilder()
            .removeOrganizations(organizationId - 1)
            .removePeers(organizationId - 1);
    next.getOrderersBuilder(0).setOrganizationId(BANK);
    network.commitUpdate(next, ALL_IDS.toArray(Integer[]::new));
    omitFromSimulations(organizationId);
  }

  private void omitFromSimulations(int organizationId) {
    network.memberIds = ALL_IDS.stream().filter(id -> id != organizationId).toList();
  }

  private List<Finding> auditCall(int callerId, String command) throws IOException {
    network.commit(callerId, command);
    storePeer("only");
    return runAudit().failures();
  }
}
