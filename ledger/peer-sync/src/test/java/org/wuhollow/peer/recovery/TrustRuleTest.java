package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;

class TrustRuleTest {
  private static final OrganizationSet ACTIVE_IDS = OrganizationSet.of(1, 2, 3);
  private static final int SUSPENDED_ID = 4;

  @Test
  void suspendedMemberDoesNotCount() {
    var rule = new TrustRule(ACTIVE_IDS, 1, false);
    assertThat(rule.isSatisfiedByOrganizations(Set.of(2, SUSPENDED_ID))).isFalse();
    assertThat(rule.isSatisfiedByOrganizations(Set.of(2, 3))).isTrue();
  }

  @Test
  void suspendedMembersPeerStillNeedsItsOwnOrganization() {
    var rule = new TrustRule(ACTIVE_IDS, SUSPENDED_ID, true);
    assertThat(rule.isSatisfiedByOrganizations(Set.of(2, 3))).isFalse();
    assertThat(rule.isSatisfiedByOrganizations(Set.of(2, 3, SUSPENDED_ID))).isTrue();
  }
}
