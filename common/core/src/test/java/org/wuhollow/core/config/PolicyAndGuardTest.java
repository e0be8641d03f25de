package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Policy;

class PolicyAndGuardTest {
  private final NetworkConfiguration network = ConfigurationFixture.createNetwork();
  private final GuardRules rules =
      new GuardRules(
          List.of(
              GuardRule.newBuilder()
                  .setKeyType("account")
                  .addOrganizationSegments(1)
                  .addOrganizationSegments(2)
                  .build(),
              GuardRule.newBuilder().setKeyType("open").build()));

  @Test
  void parsesFormatsAndEvaluatesNestedPolicy() {
    String text = "AND(member1, OutOf(2, member2, member3, OR(member4, AnyOf(5))))";
    Policy policy = PolicyText.parse(text, network.getOrganizations());
    assertThat(PolicyText.format(policy, network.getOrganizations())).isEqualTo(text);
    assertThat(network.isSatisfied(policy, OrganizationSet.of(1, 2, 4))).isTrue();
    assertThat(network.isSatisfied(policy, OrganizationSet.of(1, 2, 2))).isFalse();
    assertThat(network.isSatisfied(policy, OrganizationSet.of(2, 3, 4))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "AND(", "AND()", "stranger", "OutOf(x, member1)", "member1)", "XOR(member1)"})
  void refusesBadPolicyText(String text) {
    assertThatThrownBy(() -> PolicyText.parse(text, network.getOrganizations()))
        .isInstanceOf(ConfigurationException.class);
  }

  @Test
  void derivesGuardsFromSegments() {
    assertThat(rules.deriveGuards(StateKeys.create(1, "account/700/3/usd")))
        .isEqualTo(OrganizationSet.of(3, 700));
    assertThat(rules.deriveGuards(StateKeys.create(1, "open"))).isEqualTo(OrganizationSet.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "other/1/2",
        "account",
        "account/1",
        "account/1/",
        "account/01/2",
        "account/0/2",
        "account/-1/2",
        "account/2147483648/2",
        "account//2",
        "accounts/1/2"
      })
  void matchesNoRule(String key) {
    assertThat(rules.deriveGuards(StateKeys.create(1, key))).isNull();
  }
}
