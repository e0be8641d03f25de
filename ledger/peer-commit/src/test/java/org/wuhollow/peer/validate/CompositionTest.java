package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.CONTRACT_MISMATCH;
import static org.wuhollow.protocol.ValidityFlag.GUARD_MISSING;
import static org.wuhollow.protocol.ValidityFlag.KEY_UNWRITABLE;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.POLICY_UNSATISFIED;
import static org.wuhollow.protocol.ValidityFlag.RANGE_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ByteMutator;

/**
 * Contract 2 needs three members, and has only the key type {@code other/<guard>}. The audit must
 * agree with every flag.
 */
class CompositionTest {
  private static final List<FunctionCall> CALLS =
      List.of(
          new FunctionCall(1, 0, 1, List.of(), false), new FunctionCall(2, 0, 1, List.of(), false));

  private int transactionCount;

  @Test
  void everyContractsPolicyGuardsAndVersionApply() throws Exception {
    assertThat(
            commitTransactions(
                4,
                createTransaction(createResult("other/1", 1, List.of())),
                createTransaction(createResult("other/1", 1, List.of())).setEndorsers(1, 2),
                createTransaction(createResult("other/4", 1, List.of())),
                createTransaction(createResult("open/b", 1, List.of())),
                createTransaction(createResult("other/1", 2, List.of()))))
        .containsExactly(
            VALID, POLICY_UNSATISFIED, GUARD_MISSING, KEY_UNWRITABLE, CONTRACT_MISMATCH);
  }

  @Test
  void rangeBelongsToTheContractOfItsPart() throws Exception {
    List<RangeRead> ranges =
        List.of(
            new RangeRead(
                ByteString.copyFromUtf8("other/"),
                ByteString.EMPTY,
                1,
                new RangeHasher().finish()));

    assertThat(
            commitTransactions(
                4,
                createTransaction(createResult("other/1", 1, ranges)),
                createTransaction(createResult("other/2", 1, ranges))))
        .containsExactly(VALID, RANGE_CONFLICT);
  }

  @Test
  void atomicProposalNeedsACompositionThatRunsEachOperation() throws Exception {
    TransactionResult result = createResult("other/1", 1, List.of());
    Composition whole = result.composition();
    ByteString plain = new TestTransaction(0, 10).setRequired(1).encodeResult();

    assertThat(
            commitTransactions(
                4,
                createTransaction(result).setResult(plain),
                createTransaction(
                    result.withComposition(
                        new Composition(whole.parts(), whole.calls().subList(0, 1)))),
                createTransaction(
                    result.withComposition(
                        new Composition(whole.parts(), whole.calls().reversed()))),
                createTransaction(
                    result.withComposition(
                        new Composition(whole.parts().reversed(), whole.calls())))))
        .containsExactly(CONTRACT_MISMATCH, MALFORMED, MALFORMED, MALFORMED);
  }

  @Test
  void rulesVersion3HasNoComposition() throws Exception {
    assertThat(commitTransactions(3, createTransaction(createResult("other/1", 1, List.of()))))
        .containsExactly(MALFORMED);
  }

  @Test
  void peerAndAuditAgreeOnMutatedResultsAndDirectories() throws Exception {
    var random = new Random(1);
    TransactionResult base = createResult("other/1", 1, List.of());
    var nested =
        new ExecutedCall(
            new FunctionCall(2, 0, 0, List.of(Optional.of(ByteString.copyFromUtf8("x"))), false),
            0,
            true,
            List.of(1),
            0,
            0,
            List.of(
                new ExecutedCall.InterimValue(
                    1, new Change.Write(ByteString.EMPTY, OrganizationSet.of(1)))),
            ByteString.copyFromUtf8("1"));
    List<ExecutedCall> calls = new ArrayList<>(base.composition().calls());
    calls.addFirst(nested);
    byte[] encoded =
        base.withComposition(new Composition(base.composition().parts(), calls))
            .encode()
            .toByteArray();
    var transactions = new TestTransaction[ByteMutator.scaleIterationCount(1_500)];
    for (int i = 0; i < transactions.length; i++) {
      byte[] mutated = encoded.clone();
      mutated[mutated.length - 1 - random.nextInt(48)] = (byte) random.nextInt(5);
      transactions[i] = createTransaction(base).setResult(ByteString.copyFrom(mutated));
      if (i % 10 == 0) {
        transactions[i].setCalls(
            Stream.generate(
                    () ->
                        new FunctionCall(
                            random.nextInt(4), 0, 0, List.of(), random.nextInt(4) == 0))
                .limit(random.nextInt(4))
                .toList());
      }
    }

    assertThat(commitTransactions(4, transactions)).contains(VALID, MALFORMED, CONTRACT_MISMATCH);
  }

  /**
   * Writes {@code open/z} of contract 1, which sorts above the key of contract 2, and emits an
   * event.
   */
  private static TransactionResult createResult(
      String otherKey, int otherVersion, List<RangeRead> otherRanges) {
    Change write = new Change.Write(ByteString.EMPTY, null);
    return new TransactionResult(
            1,
            0,
            OrganizationSet.of(1, 2),
            List.of(
                new KeyEntry(StateKeys.create(1, "open/z"), KeyEntry.NOT_READ, write),
                new KeyEntry(StateKeys.create(2, otherKey), KeyEntry.NOT_READ, write)),
            otherRanges,
            List.of(new Event(ByteString.EMPTY, ByteString.EMPTY)),
            ByteString.EMPTY)
        .withComposition(
            new Composition(
                List.of(
                    new Composition.Part(1, 1, 1, 0, 1),
                    new Composition.Part(2, otherVersion, 1, otherRanges.size(), 0)),
                List.of(
                    ExecutedCall.ofOperation(CALLS.get(0), 0, List.of(0), 0, 1),
                    ExecutedCall.ofOperation(CALLS.get(1), 1, List.of(1), 0, 0))));
  }

  private TestTransaction createTransaction(TransactionResult result) {
    return new TestTransaction(transactionCount++, 10)
        .setCalls(CALLS)
        .setResult(result.encode())
        .setEndorsers(1, 2, 3);
  }

  private static List<ValidityFlag> commitTransactions(
      int rulesVersion, TestTransaction... transactions) throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .setRulesVersion(rulesVersion)
        .addContracts(
            ContractDefinition.newBuilder()
                .setId(2)
                .setName("other")
                .setVersion(1)
                .setPolicy(Policies.requireAny(3))
                .addGuardRules(
                    GuardRule.newBuilder().setKeyType("other").addOrganizationSegments(1)));
    try (TestLedger ledger =
        TestLedger.openInMemory(new TestChain(genesis.build().toByteString(), TestChain::getKey))) {
      List<ValidityFlag> flags = new ArrayList<>();
      for (List<TestTransaction> block : Lists.partition(List.of(transactions), 250)) {
        flags.addAll(ledger.commit(block.toArray(TestTransaction[]::new)));
      }
      ledger.assertAuditAgrees();
      return flags;
    }
  }
}
