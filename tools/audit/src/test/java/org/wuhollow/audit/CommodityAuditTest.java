package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ALL_IDS;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.protocol.Configuration;

class CommodityAuditTest extends AuditTestBase {
  CommodityAuditTest() {
    super(TestNetwork.createConfidential());
  }

  @ParameterizedTest
  @CsvSource({"sunflowers, 28, 0", "sunflowers, 30, 2", "flax, 28, 2"})
  void comparesRecordsWithTheConfiguration(
      String name, int poundsPerBushel, int expectedFailureCount) throws IOException {
    Configuration.Builder next = network.genesis.getConfiguration().toBuilder();
    next.addCommoditiesBuilder().setName("sunflowers").setPoundsPerBushel(28);
    network.commitUpdate(next, ALL_IDS.toArray(Integer[]::new));
    network.commodities = List.of(new CommodityDefinition(name, poundsPerBushel, 1000, false));
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames ticket=T2 serial=2 owner=seller grade=2 gross=1000 commodity="
            + name);
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 quantity=1 expires=9000 account=main commodity="
            + name);
    storePeer("only");
    assertThat(runAudit().failures())
        .hasSize(expectedFailureCount)
        .allMatch(failure -> failure.toString().contains("does not list its commodity"));
  }
}
