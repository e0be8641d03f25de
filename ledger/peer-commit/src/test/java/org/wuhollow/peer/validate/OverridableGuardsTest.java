package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.core.config.NetworkConfiguration.MAJORITY_ID;
import static org.wuhollow.protocol.ValidityFlag.ENDORSEMENT_MISSING;
import static org.wuhollow.protocol.ValidityFlag.GUARD_MISSING;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.POLICY_UNSATISFIED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ValidityFlag;

/** Three of the four members are a majority. The audit must agree with every flag. */
class OverridableGuardsTest {
  private static final String KEY = "owned/3/a";

  private int transactionCount;

  @Test
  void guardIsSatisfiedByItsMemberOrByAMajority() throws Exception {
    assertThat(
            commitAfterCreation(
                _ -> {},
                createUpdate().setEndorsers(1, 3),
                createUpdate().setEndorsers(1, 2, 4),
                createUpdate().setEndorsers(1, 2, 5, 6),
                createUpdate().setOverridable().setEndorsers(1, 2, 4),
                createUpdate().setOverridable().setRequired(1, 3).setEndorsers(1, 3),
                createUpdate().setEndorsers(2, 3, 4)))
        .containsExactly(
            VALID, VALID, VALID, ENDORSEMENT_MISSING, GUARD_MISSING, VALID, ENDORSEMENT_MISSING);
  }

  @Test
  void majorityOverridesNoOtherGuard() throws Exception {
    assertThat(
            commitAfterCreation(
                _ -> {},
                createUpdate().addWrite("owned/3/b", 1),
                createUpdate().addChange("owned/3/b", createWrite(MAJORITY_ID)),
                createUpdate().addChange("open/a", createWrite(3, MAJORITY_ID)),
                createUpdate().addChange(KEY, createWrite(3)),
                createUpdate().addChange(KEY, createWrite(1)),
                createUpdate()))
        .containsExactly(
            VALID,
            GUARD_MISSING,
            GUARD_MISSING,
            GUARD_MISSING,
            GUARD_MISSING,
            VALID,
            GUARD_MISSING);
  }

  @Test
  void derivedMajorityGuardNeedsAMajority() throws Exception {
    String key = "owned/" + MAJORITY_ID + "/a";

    assertThat(
            commitAfterCreation(
                _ -> {},
                createTransaction()
                    .addWrite(key, 1)
                    .setRequired(1, MAJORITY_ID)
                    .setEndorsers(1, 2, 4),
                createTransaction().addWrite(key, 1).setRequired(1, MAJORITY_ID).setEndorsers(1, 2),
                createTransaction().addWrite(key, 1).setEndorsers(1, 2)))
        .containsExactly(VALID, VALID, ENDORSEMENT_MISSING, GUARD_MISSING);
  }

  @Test
  void suspendedMemberNeitherCountsNorLowersTheMajority() throws Exception {
    assertThat(
            commitAfterCreation(
                configuration -> configuration.addSuspensionsBuilder().setOrganizationId(4),
                createUpdate().setEndorsers(1, 2),
                createUpdate().setEndorsers(1, 2, 4)))
        .containsExactly(VALID, ENDORSEMENT_MISSING, ENDORSEMENT_MISSING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedMemberCallsOnlyAFunctionThatAllowsIt(boolean isAllowed) throws Exception {
    assertThat(
            commitAfterCreation(
                configuration -> {
                  configuration.addSuspensionsBuilder().setOrganizationId(4);
                  configuration
                      .getContractsBuilder(1)
                      .addFunctionsBuilder()
                      .setName("f")
                      .setAllowsSuspended(isAllowed);
                },
                createTransaction().setCreator(4).setRequired(4).setEndorsers(1, 2, 4)))
        .containsExactly(VALID, isAllowed ? VALID : POLICY_UNSATISFIED);
  }

  @Test
  void rulesVersion3HasNoOverridableGuards() throws Exception {
    assertThat(
            commitAfterCreation(
                configuration -> configuration.setRulesVersion(3),
                createUpdate(),
                createTransaction().setRequired(1, MAJORITY_ID).setEndorsers(1, 2, 3, 4)))
        .containsExactly(GUARD_MISSING, MALFORMED, ENDORSEMENT_MISSING);
  }

  @Test
  void resultWithSecretsCannotRelyOnAMajority() throws Exception {
    // A result of organization 1 without keys, and secrets that hold only a request tag.
    String fields = "01000101" + "00000000";
    String secrets = "000008" + "00".repeat(8);

    assertThat(
            commitAfterCreation(
                _ -> {},
                createUpdate().setResult(ByteString.fromHex(fields + "20" + secrets)),
                createUpdate().setResult(ByteString.fromHex(fields + "40" + "0103")),
                createUpdate().setResult(ByteString.fromHex(fields + "60" + secrets + "0103"))))
        .containsExactly(VALID, VALID, VALID, MALFORMED);
  }

  @Test
  void peerAndAuditAgreeOnRandomGuards() throws Exception {
    var random = new Random(1);
    var transactions = new TestTransaction[400];
    for (int i = 0; i < transactions.length; i++) {
      transactions[i] =
          createTransaction()
              .setRequired(drawIds(random).with(1).toArray())
              .setOverridable(drawIds(random).toArray())
              .setEndorsers(
                  IntStream.rangeClosed(1, 4).filter(_ -> random.nextInt(8) > 0).toArray());
      for (int keyCount = random.nextInt(1, 3); keyCount > 0; keyCount--) {
        transactions[i].addChange(
            "owned/" + (random.nextInt(4) == 0 ? MAJORITY_ID : 2) + "/" + random.nextInt(4),
            new Change.Write(ByteString.EMPTY, random.nextBoolean() ? drawIds(random) : null));
      }
    }

    assertThat(commitAfterCreation(_ -> {}, transactions))
        .containsOnly(VALID, ENDORSEMENT_MISSING, GUARD_MISSING);
  }

  private static OrganizationSet drawIds(Random random) {
    return OrganizationSet.of(
        IntStream.of(2, 3, MAJORITY_ID).filter(_ -> random.nextBoolean()).toArray());
  }

  /** Returns the flags of a transaction that creates {@link #KEY}, and then of the given ones. */
  private List<ValidityFlag> commitAfterCreation(
      Consumer<Configuration.Builder> configurer, TestTransaction... transactions)
      throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    configurer.accept(genesis.getConfigurationBuilder());
    try (TestLedger ledger =
        TestLedger.openInMemory(new TestChain(genesis.build().toByteString(), TestChain::getKey))) {
      List<ValidityFlag> flags =
          new ArrayList<>(
              ledger.commit(
                  createTransaction()
                      .addChange(KEY, createWrite(1, MAJORITY_ID))
                      .setRequired(1, 3)
                      .setEndorsers(1, 3)));
      flags.addAll(ledger.commit(transactions));
      ledger.assertAuditAgrees();
      return flags;
    }
  }

  /** Returns a write of {@link #KEY} that a majority endorses without its derived guard. */
  private TestTransaction createUpdate() {
    return createTransaction().addWrite(KEY, 1).setOverridable(3).setEndorsers(1, 2, 4);
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(transactionCount++, 10).setRequired(1);
  }

  private static Change createWrite(int... guards) {
    return new Change.Write(ByteString.EMPTY, OrganizationSet.of(guards));
  }
}
