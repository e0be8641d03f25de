package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.testsupport.ByteMutator;

/**
 * Member 1 signs mutated proposals correctly, and sets the other fields of a request at random.
 * Each must get an outcome, and leave the result of the proposal after it unchanged.
 */
class EndorserFuzzTest {
  private static final int REQUEST_COUNT = 3_000;

  private static final class ItemContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "test",
          1,
          "AnyOf(2)",
          List.of(GuardRule.of("owned", 1)),
          List.of(ContractFunction.ofTransaction("write", ItemContract::writeItem, "item")));
    }

    private static void writeItem(ContractContext context) {
      String item = context.getArguments().getText("item");
      var _ = context.get("owned/2/" + item);
      if (item.startsWith("rejected")) {
        throw new ContractRejection("the item is rejected");
      }
      context.put("owned/2/" + item, new byte[1]);
    }
  }

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void mutatedProposalGetsAnOutcomeAndAffectsNoOther(int endorserId) throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    Configuration.Builder configuration = genesis.getConfigurationBuilder();
    configuration.setContracts(
        TestChain.CONTRACT_ID,
        ContractDefinitions.create(
            TestChain.CONTRACT_ID,
            new ItemContract().getDescriptor(),
            configuration.getOrganizationsList()));
    var chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    Hash networkId = chain.getGenesis().getNetworkId();
    var runtime = new BundledContracts(List.of(new ItemContract()));
    SignedProposal.Builder correct =
        signProposal(networkId, createProposal(List.of("correct"))).setIsSimulation(true);
    int endorsedCount = 0;
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      var endorser = new TestEndorser(endorserId, ledger, TestEndorser.createClaims(endorserId));
      ProposalOutcome expected =
          endorser
              .executeProposals(EndorseRequest.newBuilder().addProposals(correct).build(), runtime)
              .getFirst();
      assertThat(expected.getResult()).isNotEmpty();
      for (int index = 0; index < ByteMutator.scaleIterationCount(REQUEST_COUNT); index++) {
        SignedProposal.Builder mutated = drawProposal(networkId);
        var request = EndorseRequest.newBuilder().addProposals(mutated).addProposals(correct);

        List<ProposalOutcome> outcomes;
        try {
          outcomes = endorser.executeProposals(request.build(), runtime);
        } catch (RequestFailure e) {
          assertThat(mutated.getSession().concat(mutated.getDelegation()))
              .as("only a missing or malformed session can fail a request: %s", e)
              .isNotEmpty();
          continue;
        }

        assertThat(outcomes).as("request %d", index).hasSize(2).last().isEqualTo(expected);
        endorsedCount += outcomes.getFirst().hasFailure() ? 0 : 1;
      }
    }
    assertThat(endorsedCount).isGreaterThan(REQUEST_COUNT / 20);
  }

  private SignedProposal.Builder drawProposal(Hash networkId) {
    ByteString proposal =
        createProposal(
            random
                .ints(random.nextInt(1, 4), 0, 4_000)
                .mapToObj(number -> (number % 4 == 0 ? "rejected" : "item") + number)
                .toList());
    SignedProposal.Builder signed =
        signProposal(networkId, random.nextBoolean() ? proposal : mutator.mutateBytes(proposal));
    for (FieldDescriptor field : SignedProposal.getDescriptor().getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.BOOLEAN) {
        signed.setField(field, random.nextInt(3) == 0);
      } else if (random.nextInt(16) == 0) {
        mutateField(signed, field);
      }
    }
    return signed;
  }

  private void mutateField(SignedProposal.Builder signed, FieldDescriptor field) {
    byte[] bytes = new byte[random.nextBoolean() ? Hash.BYTES : random.nextInt(1, 200)];
    random.nextBytes(bytes);
    // Most encodings start with a small kind or count.
    bytes[0] &= 3;
    ByteString value = ByteString.copyFrom(bytes);
    switch (field.getJavaType()) {
      case BYTE_STRING -> signed.setField(field, value);
      case STRING -> signed.setField(field, value.toStringUtf8());
      case INT -> signed.setField(field, random.nextInt());
      case MESSAGE -> signed.addOpeningsBuilder().setValueKey(value);
      default -> throw new AssertionError("field " + field.getName() + " has no mutation");
    }
  }

  /** Several {@code items} give an atomic proposal. */
  private ByteString createProposal(List<String> items) {
    List<FunctionCall> calls =
        items.stream()
            .map(item -> List.of(Optional.of(ByteString.copyFromUtf8(item))))
            .map(arguments -> new FunctionCall(TestChain.CONTRACT_ID, 0, 0, arguments, false))
            .toList();
    boolean isAtomic = calls.size() > 1;
    return new Proposal(
            1,
            Proposal.ADMIN_IDENTITY,
            isAtomic ? AtomicCalls.CONTRACT_ID : TestChain.CONTRACT_ID,
            isAtomic ? AtomicCalls.FUNCTION_ID : 0,
            isAtomic ? AtomicCalls.encodeArguments(calls) : calls.getFirst().arguments(),
            ByteString.copyFromUtf8(random.nextBoolean() ? "" : items.getFirst()),
            0,
            10)
        .encode();
  }

  private SignedProposal.Builder signProposal(Hash networkId, ByteString proposal) {
    var nonce = new Hash(random.nextLong(), 0, 0, 0);
    Hash id = Proposal.computeTransactionId(networkId, nonce, proposal);
    return SignedProposal.newBuilder()
        .setNonce(nonce.toByteString())
        .setProposal(proposal)
        .setSignature(TestChain.getAdminKey(1).sign(SignatureDomain.PROPOSAL, networkId, id));
  }
}
