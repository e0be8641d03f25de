package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.DeltaRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.IntegerValues;

/**
 * {@code contract-api} has no dependency, so it repeats the integer format and the bounds check.
 */
class DeltaAgreementTest {
  private static final String KEY = "sum/1";
  private static final List<Long> VALUES =
      List.of(Long.MIN_VALUE, -1L, 0L, 1L, 256L, Long.MAX_VALUE);

  @Test
  void simulationAcceptsExactlyTheDeltasThatValidationAccepts() {
    for (List<Long> operands : Lists.cartesianProduct(VALUES, VALUES, VALUES, VALUES)) {
      var delta = new Delta(operands.get(1), operands.get(2), operands.get(3));
      if (delta.minimum() <= delta.maximum()) {
        assertAgreement(operands.getFirst(), delta);
      }
    }
  }

  private static void assertAgreement(long value, Delta delta) {
    ContractFunction function =
        ContractFunction.ofTransaction(
            "add", context -> context.add(KEY, delta.amount(), delta.minimum(), delta.maximum()));
    var descriptor =
        new ContractDescriptor(
            "sums", 1, "AnyOf(1)", List.of(GuardRule.of("sum", 1)), List.of(function));
    var harness = new ContractHarness(() -> descriptor);
    Caller caller = harness.addOrganization("member");
    harness.putEntry(new StateEntry(KEY, IntegerValues.encode(value).toByteArray(), List.of()));

    if (delta.isWithinBounds(value)) {
      harness.invoke(caller, "add");
      assertThat(harness.findEntry(KEY).orElseThrow().value())
          .isEqualTo(IntegerValues.encode(value + delta.amount()).toByteArray());
    } else {
      assertThatThrownBy(() -> harness.invoke(caller, "add")).isInstanceOf(DeltaRejection.class);
    }
  }
}
