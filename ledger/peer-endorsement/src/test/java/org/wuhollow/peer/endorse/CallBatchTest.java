package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.KeyPredictor;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.SignedProposal;

class CallBatchTest {
  private static final class PredictingContract implements Contract, KeyPredictor {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          TestChain.createContract().getName(),
          TestChain.createContract().getVersion(),
          "AnyOf(1)",
          List.of(),
          List.of(ContractFunction.ofTransaction("read_key", _ -> {}, "key")));
    }

    @Override
    public String predictKey(Arguments arguments, OrganizationDirectory organizations) {
      return arguments.getText("key");
    }
  }

  private final List<Integer> batchSizes = new ArrayList<>();
  private int readCount;
  private final FakeSnapshot snapshot =
      new FakeSnapshot() {
        @Override
        public StateEntry get(ByteString stateKey) {
          readCount++;
          return super.get(stateKey);
        }

        @Override
        public StateEntry[] getAll(List<ByteString> stateKeys) {
          batchSizes.add(stateKeys.size());
          return super.getAll(stateKeys);
        }
      };

  @Test
  void readsEachPredictedKeyOnceInBoundedBatches() {
    int count = CallBatch.CHUNK_SIZE + 3;
    List<SignedProposal> proposals = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      snapshot.putValue(createKey("key" + index), index + 1, ByteString.EMPTY);
      proposals.add(createProposal(TestChain.CONTRACT_ID, 0, "key" + index));
    }
    CallBatch batch = createBatch(proposals);
    for (int index = 0; index < count; index++) {
      assertThat(batch.loadCall(index).snapshot().get(createKey("key" + index)).version())
          .isEqualTo(index + 1);
    }
    assertThat(batchSizes).containsExactly(CallBatch.CHUNK_SIZE, 3);
    assertThat(readCount).isEqualTo(count);
  }

  @Test
  void wrongOrFailedPredictionChangesNoRead() {
    snapshot.putValue(createKey("present"), 7, ByteString.EMPTY);
    List<SignedProposal> proposals =
        List.of(
            SignedProposal.getDefaultInstance(),
            createProposal(TestChain.CONTRACT_ID, 0, "absent"),
            createProposal(TestChain.CONTRACT_ID, 0),
            createProposal(TestChain.CONTRACT_ID, 0, "present", "extra"),
            createProposal(TestChain.CONTRACT_ID, 9, "present"),
            createProposal(9, 0, "present"),
            createProposal(TestChain.CONTRACT_ID, 0, "present"));
    CallBatch batch = createBatch(proposals);
    assertThatThrownBy(() -> batch.loadCall(0)).hasMessageContaining("malformed");
    for (int index = 1; index < proposals.size(); index++) {
      LedgerSnapshot callSnapshot = batch.loadCall(index).snapshot();
      assertThat(callSnapshot.get(createKey("present")).version()).isEqualTo(7);
      assertThat(callSnapshot.get(createKey("absent"))).isNull();
    }
    assertThat(batchSizes).containsExactly(2);
  }

  @Test
  void decodesTheCancellationOfAProposalThatExceedsALoweredBundleLimit() {
    var chain = new TestChain();
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBundleBytes(16_384)
                    .setMaxTransactionBytes(4_096)));
    snapshot.configuration = chain.getConfiguration();
    SignedProposal large = createProposal(TestChain.CONTRACT_ID, 0, "key", "x".repeat(200_000));
    CallBatch batch =
        createBatch(List.of(large, large.toBuilder().setIsCancellation(true).build()));

    assertThatThrownBy(() -> batch.loadCall(0)).hasMessageContaining("max_transaction_bytes");
    assertThat(batch.loadCall(1).proposal().encode()).isEqualTo(large.getProposal());
  }

  @Test
  void decodesARepeatThatExceedsLimitsLoweredUnderRulesVersion2() {
    TestChain chain = TestChain.createWithRulesVersion(2);
    int earlierMaxBytes = chain.getConfiguration().getLimits().getMaxTransactionBytes();
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBundleBytes(16_384)
                    .setMaxTransactionBytes(4_096)));
    chain.appendUpdate(next -> next.setRulesVersion(3));
    snapshot.configuration = chain.getConfiguration();
    SignedProposal repeat = createRepeat(earlierMaxBytes - 100);
    CallBatch batch = createBatch(List.of(repeat, createRepeat(earlierMaxBytes)));

    assertThat(batch.loadCall(0).proposal().encode()).isEqualTo(repeat.getProposal());
    assertThatThrownBy(() -> batch.loadCall(1)).hasMessageContaining("max_transaction_bytes");
  }

  private static SignedProposal createRepeat(int argumentBytes) {
    var argument = Optional.of(ByteString.copyFromUtf8("x".repeat(argumentBytes)));
    var proposal =
        new Proposal(
            1,
            "clerk",
            TestChain.CONTRACT_ID,
            0,
            List.of(argument),
            ByteString.copyFromUtf8("r1"),
            0,
            1,
            0);
    return SignedProposal.newBuilder().setProposal(proposal.encode()).build();
  }

  private CallBatch createBatch(List<SignedProposal> proposals) {
    var runner =
        new FunctionRunner(
            new BundledContracts(List.of(new PredictingContract())), MemberSecrets.createEmpty(1));
    return new CallBatch(runner, snapshot, proposals);
  }

  private static ByteString createKey(String key) {
    return StateKeys.create(TestChain.CONTRACT_ID, key);
  }

  private static SignedProposal createProposal(int contractId, int functionId, String... values) {
    List<Optional<ByteString>> arguments =
        Stream.of(values).map(ByteString::copyFromUtf8).map(Optional::of).toList();
    var proposal =
        new Proposal(1, "clerk", contractId, functionId, arguments, ByteString.EMPTY, 0, 1);
    return SignedProposal.newBuilder().setProposal(proposal.encode()).build();
  }
}
