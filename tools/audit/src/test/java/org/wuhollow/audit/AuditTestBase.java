package org.wuhollow.audit;

import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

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

  AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(cluster));
  }
}
