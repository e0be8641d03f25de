package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.grain.model.Title;

class KeyPredictionTest {
  private final GrainContract contract = new GrainContract();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transfer_receipt",
        "offer_trade",
        "settle_trade",
        "split_receipt",
        "pledge_receipt",
        "release_pledge",
        "redeem_receipt"
      })
  void predictsTheReceiptByWarehouseNameOrId(String functionName) {
    assertThat(predictKey(functionName, "elevator", "42"))
        .isEqualTo(predictKey(functionName, "3", "42"))
        .isEqualTo(new Title.OfReceipt(3, 42).buildKey());
  }

  @Test
  void predictsNothingForAFunctionWithoutAReceipt() {
    assertThat(predictKey("deposit_cash", "3", "42")).isNull();
  }

  private String predictKey(String functionName, String... values) {
    ContractFunction function =
        contract.getDescriptor().functions().stream()
            .filter(candidate -> candidate.name().equals(functionName))
            .findAny()
            .orElseThrow();
    return contract.predictKey(
        new Arguments(function.parameterNames(), List.of(values)),
        new OrganizationDirectory(List.of(new Organization(3, "elevator", Set.of()))));
  }
}
