package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import picocli.CommandLine;

class LimitOptionsTest {
  @Test
  void amountLimitsAreRefusedWhileGrainRunsAJarWithoutSecrets() {
    ContractDefinition.Builder grain =
        ContractDefinitions.create(1, new GrainContract().getDescriptor(), List.of()).toBuilder()
            .setCodeHash(ByteString.copyFromUtf8("jar"));
    checkOption("--amount-limit=5", grain);

    grain.getFunctionsBuilderList().forEach(FunctionDefinition.Builder::clearSecretParameters);
    checkOption("--amount-limit=unlimited", grain);
    checkOption("--functions=transfer_cash", grain);
    for (String option : List.of("--amount-limit=5", "--approval-above=5")) {
      assertThatThrownBy(() -> checkOption(option, grain))
          .hasMessageContaining("would not be enforced");
    }
  }

  private static void checkOption(String option, ContractDefinition.Builder contract) {
    CommandLine.populateCommand(new LimitOptions(), option)
        .checkEnforcement(Configuration.newBuilder().addContracts(contract).build());
  }
}
