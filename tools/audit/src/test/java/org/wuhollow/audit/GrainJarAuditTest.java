package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ExpectedFailure;

/** The members can approve a JAR whose code differs from the bundled grain contract. */
class GrainJarAuditTest {
  private static final int VERSION_ONE_GUARD_RULE_COUNT = 10;

  @Test
  void passesAnAddedFunctionAndSaysThatItIsNotChecked(@TempDir Path cluster) throws IOException {
    AuditReport report = auditAddedFunction(cluster, 100);

    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).singleElement().asString().contains("pay_fee", "not checked");
  }

  @Test
  void warnsOfAnAddedFunctionThatCreatesCash(@TempDir Path cluster) throws IOException {
    AuditReport report = auditAddedFunction(cluster, 101);

    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings())
        .last()
        .asString()
        .contains("block 4: transaction 0", "pay_fee", "cash is not conserved");
  }

  /** The audit runs no contract, so it cannot tell this from a result that its guards forged. */
  @Test
  @ExpectedFailure("The audit fails a good ledger if an approved JAR changes a known function.")
  void passesAKnownFunctionThatAnApprovedJarChanges(@TempDir Path cluster) throws IOException {
    assertThat(auditDepositOfLess(cluster).failures()).isEmpty();
  }

  /** The same blocks, if the JAR has the bundled code. */
  @Test
  void failsAForgedResultUnderAJarAndNamesBothCauses(@TempDir Path cluster) throws IOException {
    assertThat(auditDepositOfLess(cluster).failures())
        .singleElement()
        .asString()
        .contains("deposit_cash", "either its code does that, or the endorsers forged");
  }

  private static AuditReport auditDepositOfLess(Path cluster) throws IOException {
    var network =
        new TestNetwork(contract -> contract.setCodeHash(ByteString.copyFrom(new byte[32])));
    network.commit(BANK, "open_account account=main owner=buyer");
    TestNetwork.Draft depositWithFee =
        network.simulate(BANK, "deposit_cash owner=buyer account=main amount=5");
    depositWithFee.writeValue("account/4/3/USD/main", IntegerValues.encode(499), null);
    var _ = network.commit(depositWithFee);
    network.storePeer(cluster, "only", 1, network.blocks);
    return Auditor.audit(AuditOptions.of(cluster));
  }

  /** The function debits 100 minor units, and credits {@code creditedUnits}. */
  private static AuditReport auditAddedFunction(Path cluster, long creditedUnits)
      throws IOException {
    var network = new TestNetwork(contract -> contract.addFunctionsBuilder().setName("pay_fee"));
    network.commit(BANK, "open_account account=main owner=buyer");
    network.commit(BANK, "open_account account=main owner=seller");
    network.commit(BANK, "deposit_cash owner=buyer account=main amount=5");
    TestNetwork.Draft draft =
        network.simulate(BUYER, "withdraw_cash bank=bank account=main amount=1");
    draft.functionId = network.genesis.getConfiguration().getContracts(0).getFunctionsCount() - 1;
    draft.writeValue("account/4/2/USD/main", IntegerValues.encode(creditedUnits), null);
    assertThat(network.commit(draft)).containsExactly(ValidityFlag.VALID);
    network.storePeer(cluster, "only", 1, network.blocks);
    return Auditor.audit(AuditOptions.of(cluster));
  }

  /** A JAR with the grain code of release 0.1.0 has a version above 1, as every upgrade must. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheCodeOfVersionOneOmitsTheAdjustmentKey(boolean isVersionOne, @TempDir Path cluster)
      throws IOException {
    var network =
        new TestNetwork(
            contract -> {
              while (isVersionOne && contract.getGuardRulesCount() > VERSION_ONE_GUARD_RULE_COUNT) {
                contract.removeGuardRules(VERSION_ONE_GUARD_RULE_COUNT);
              }
            });
    network.commit(ELEVATOR, "register_site site=ames location=Iowa license=L1");
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames ticket=T1 serial=1 owner=seller commodity=corn grade=2 gross=1000");
    TestNetwork.Draft adjustment =
        network.simulate(
            ELEVATOR, "adjust_stock site=ames commodity=corn measured=1100 reason=count");
    adjustment.keys.removeIf(access -> new String(access.key(), UTF_8).startsWith("adjustment/"));
    assertThat(network.commit(adjustment)).containsExactly(ValidityFlag.VALID);
    network.storePeer(cluster, "only", 1, network.blocks);

    assertThat(Auditor.audit(AuditOptions.of(cluster)).failures()).hasSize(isVersionOne ? 0 : 1);
  }
}
