package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.wuhollow.contract.Contract;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.transport.Budget;

/**
 * Runs proposals at their creator's endorser, and applies their writes without validation. Each of
 * the four members has all roles, and every account covers every payment.
 *
 * <p>A caller is {@code MEMBER_ID/IDENTITY}. A call is {@code [+][CONTRACT.]FUNCTION name=value
 * ...}, where the plus sign marks a permit, and {@code ~} in a value is a space.
 */
final class LimitedNetwork {
  static final String ALL_ROLES = "trader,bank,warehouse";

  private final NavigableMap<ByteString, StateEntry> state =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final FakeSnapshot snapshot =
      new FakeSnapshot() {
        @Override
        public StateEntry get(ByteString stateKey) {
          return state.get(stateKey);
        }

        @Override
        public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
          return state.subMap(startKey, endKey).entrySet().stream()
              .limit(rowLimit)
              .map(row -> new StateRow(row.getKey(), row.getValue()))
              .toList();
        }
      };
  private final BundledContracts runtime;
  private final TestChain chain;
  private long sequenceNumber = 1;
  ReferenceChecker references = (_, _) -> null;
  long timeMs = 1_800_000_000_000L;

  LimitedNetwork(List<Contract> contracts, int rulesVersion) {
    Genesis.Builder genesis = TestChain.createGenesis();
    Configuration.Builder configuration = genesis.getConfigurationBuilder().removeContracts(1);
    ConfigurationDefaults.upgradeIdentityContract(configuration);
    configuration.setRulesVersion(rulesVersion).getLimitsBuilder().setMaxRangeRows(10_000);
    for (Organization.Builder member : configuration.getOrganizationsBuilderList()) {
      member
          .addAllRoles(List.of(ALL_ROLES.split(",")))
          .addEncryptionKeys(createKey(member.getId()).getPublicKey());
    }
    for (Contract contract : contracts) {
      configuration.addContracts(
          ContractDefinitions.create(
              configuration.getContractsCount(), contract.getDescriptor(), List.of()));
    }
    chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    snapshot.configuration = chain.getConfiguration();
    runtime = new BundledContracts(contracts);
  }

  void changeConfiguration(Consumer<Configuration.Builder> change) {
    chain.appendUpdate(
        next -> {
          change.accept(next);
          return next;
        });
    snapshot.configuration = chain.getConfiguration();
  }

  /** Rotates the key of member 1. */
  void addEncryptionKey() {
    changeConfiguration(
        next -> next.getOrganizationsBuilder(0).addEncryptionKeys(createKey(-1).getPublicKey()));
  }

  /** Omits the argument {@code limits} if it is empty. */
  TransactionResult enrollIdentity(String caller, String roles, String limits) {
    String[] parts = caller.split("/", 2);
    return commitCalls(
        parts[0] + "/admin",
        "identity.enroll name=%s public_key=%s roles=%s%s"
            .formatted(
                parts[1],
                TestChain.getKey(300).getVerifyingKey().toHex(),
                roles,
                limits.isEmpty() ? "" : " limits=" + limits.replace(' ', '~')));
  }

  TransactionResult commitCalls(String caller, String... calls) {
    ProposalRun.EncodedResult encoded = runCalls(caller, "", _ -> {}, calls);
    assertThat(encoded.result().kind())
        .as(encoded.rejectionMessage())
        .isEqualTo(ResultKind.EXECUTION);
    for (KeyEntry key : encoded.result().keys()) {
      if (key.change() instanceof Change.Write(ByteString value, OrganizationSet guards)) {
        StateEntry previous = state.get(key.stateKey());
        OrganizationSet kept = previous == null ? OrganizationSet.EMPTY : previous.storedGuards();
        state.put(
            key.stateKey(),
            new StateEntry(++sequenceNumber, guards == null ? kept : guards, value));
      }
    }
    return encoded.result();
  }

  void deleteGrainKey(String key) {
    state.remove(StateKeys.create(snapshot.configuration.findContract("grain").getId(), key));
  }

  /** Changes no state. Throws {@link RequestFailure}. */
  ProposalRun.EncodedResult runCalls(
      String caller, String reference, Consumer<SignedProposal.Builder> options, String... calls) {
    SignedProposal.Builder signed = SignedProposal.newBuilder().setRecordsRejection(true);
    Proposal proposal = createProposal(caller, reference, signed, calls);
    options.accept(signed);
    return createRun(proposal.organizationId(), proposal, signed).computeResult();
  }

  /** Returns whether {@code memberId} computes the result of the creator's endorser. */
  boolean isResultReproduced(
      int memberId, String caller, String reference, String approvalId, String call) {
    SignedProposal.Builder signed = SignedProposal.newBuilder().setApprovalId(approvalId);
    Proposal proposal = createProposal(caller, reference, signed, call);
    ProposalRun.EncodedResult own =
        createRun(proposal.organizationId(), proposal, signed).computeResult();
    signed.clearOpenings().clearApprovalId().setSecrets(own.forwardedValues());
    return createRun(memberId, proposal, signed).computeResult().bytes().equals(own.bytes());
  }

  /** No reference has a holder. */
  JsonNode runQuery(String caller, String call) throws IOException {
    Proposal query = createProposal(caller, "", SignedProposal.newBuilder(), call);
    FunctionRunner runner = createRunner(query.organizationId());
    var requests = new ApprovalRequests(runner.getMemberSecrets().keyring(), snapshot);
    var controls =
        new MemberControls(null, ApprovalFunctions.findQuery(query, requests, references));
    return new ObjectMapper()
        .readTree(
            CallEnvironment.runQuery(runner, snapshot, query, loadCredential(query), controls));
  }

  private ProposalRun createRun(int memberId, Proposal proposal, SignedProposal.Builder signed) {
    return new ProposalRun(
        createRunner(memberId),
        signed.setProposal(proposal.encode()).build(),
        new CallBatch.Call(proposal, snapshot),
        new Hash(sequenceNumber, 0, 0, 0),
        loadCredential(proposal),
        memberId == proposal.organizationId());
  }

  private Credential loadCredential(Proposal proposal) {
    return new CredentialStore(new Budget(1 << 20))
        .loadCredential(snapshot, proposal.organizationId(), proposal.identity());
  }

  private FunctionRunner createRunner(int memberId) {
    return new FunctionRunner(
        runtime,
        new MemberSecrets(
            new Keyring(memberId, List.of(createKey(memberId), createKey(-memberId))),
            (_, _) -> Optional.of(BigInteger.TEN.pow(15))));
  }

  private Proposal createProposal(
      String caller, String reference, SignedProposal.Builder signed, String... texts) {
    List<FunctionCall> calls = new ArrayList<>();
    for (String text : texts) {
      calls.add(parseCall(text, signed));
    }
    FunctionCall call =
        calls.size() == 1
            ? calls.getFirst()
            : new FunctionCall(
                AtomicCalls.CONTRACT_ID,
                AtomicCalls.FUNCTION_ID,
                0,
                AtomicCalls.encodeArguments(calls),
                false);
    String[] parts = caller.split("/", 2);
    return new Proposal(
        Integer.parseInt(parts[0]),
        parts[1],
        call.contractId(),
        call.functionId(),
        call.arguments(),
        ByteString.copyFromUtf8(reference),
        timeMs,
        10,
        reference.isEmpty() ? Proposal.UNCHECKED : 0);
  }

  private FunctionCall parseCall(String text, SignedProposal.Builder signed) {
    List<String> words = List.of(text.replaceFirst("^\\+", "").split(" "));
    String[] names =
        ((words.getFirst().contains(".") ? "" : "grain.") + words.getFirst()).split("\\.", 2);
    ContractDefinition contract = snapshot.configuration.findContract(names[0]);
    int functionId =
        contract.getFunctionsList().stream()
            .map(FunctionDefinition::getName)
            .toList()
            .indexOf(names[1]);
    FunctionDefinition function = contract.getFunctions(functionId);
    Map<Integer, ByteString> values = new HashMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] pair = word.split("=", 2);
      values.put(
          function.getParameterNamesList().indexOf(pair[0]),
          ByteString.copyFromUtf8(pair[1].replace('~', ' ')));
    }
    List<Optional<ByteString>> arguments =
        new ArrayList<>(Collections.nCopies(function.getParameterNamesCount(), Optional.empty()));
    new TreeMap<>(values)
        .forEach(
            (index, value) -> {
              var opening =
                  new Opening(
                      new Hash(++sequenceNumber, 0, 0, 0).toByteString().substring(0, 16), value);
              boolean isSecret = function.getSecretParametersList().contains(index);
              arguments.set(index, Optional.of(isSecret ? opening.encodeArgument() : value));
              if (isSecret) {
                signed.addOpenings(opening.toMessage());
              }
            });
    return new FunctionCall(contract.getId(), functionId, 0, arguments, text.startsWith("+"));
  }

  private static EncryptionKey createKey(int memberId) {
    return EncryptionKey.fromSeed(new Hash(memberId, 0, 0, 0).toByteArray());
  }
}
