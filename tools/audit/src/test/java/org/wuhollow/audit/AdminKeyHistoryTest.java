package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.Configuration;

class AdminKeyHistoryTest {
  private static final ByteString OLD_KEY = ByteString.copyFromUtf8("old");
  private static final ByteString NEW_KEY = ByteString.copyFromUtf8("new");

  /** An endorser at height 50 accepts an expiry height up to 61. */
  @Test
  void replacedKeyCountsForOneExpiryWindowAlsoAcrossACheckpoint() throws IOException {
    var history = new AdminKeyHistory();
    history.applyConfiguration(createConfiguration(OLD_KEY), 0);
    history.applyConfiguration(createConfiguration(NEW_KEY), 50);
    var checkpoint = ByteString.newOutput();
    history.saveTo(new DataOutputStream(checkpoint));
    var resumed = new AdminKeyHistory();
    resumed.applyConfiguration(createConfiguration(NEW_KEY), 0);
    resumed.loadFrom(new DataInputStream(checkpoint.toByteString().newInput()), 55);

    for (AdminKeyHistory actual : List.of(history, resumed)) {
      actual.applyConfiguration(createConfiguration(NEW_KEY), 58);
      assertThat(actual.listKeys(1, 61)).containsExactly(NEW_KEY, OLD_KEY);
      assertThat(actual.listKeys(1, 62)).containsExactly(NEW_KEY);
    }
  }

  @Test
  void replacedKeyEndsAtOnceUnderRulesVersion3() {
    var history = new AdminKeyHistory();
    history.applyConfiguration(createConfiguration(OLD_KEY), 0);
    history.applyConfiguration(
        createConfiguration(NEW_KEY).toBuilder().setRulesVersion(3).build(), 50);

    assertThat(history.listKeys(1, 51)).containsExactly(NEW_KEY);
  }

  private static Configuration createConfiguration(ByteString adminKey) {
    Configuration.Builder configuration = Configuration.newBuilder();
    configuration.getLimitsBuilder().setExpiryWindowBlocks(10);
    configuration.addOrganizationsBuilder().setId(1).addAdminKeys(adminKey);
    return configuration.build();
  }
}
