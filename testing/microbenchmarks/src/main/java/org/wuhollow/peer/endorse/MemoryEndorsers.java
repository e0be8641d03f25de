package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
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
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedProposal;

/** The endorsers of a seller, a buyer, a warehouse and a bank, on one state in memory. */
final class MemoryEndorsers implements LedgerSnapshot {
  static final List<String> MEMBERS = List.of("seller", "buyer", "warehouse", "bank");

  private static final int CONTRACT_ID = 1;
  private static final Credential ADMIN = new Credential(0, List.of(), Set.of());
  private static final BigInteger BALANCE = BigInteger.TEN.pow(15);

  private final Map<ByteString, StateEntry> state = new HashMap<>();
  private final List<FunctionRunner> runners = new ArrayList<>();
  private final NetworkConfiguration configuration;
  private int valueKeyCount;

  MemoryEndorsers() {
    Contract grain = ServiceLoader.load(Contract.class).findFirst().orElseThrow();
    Configuration.Builder builder = ConfigurationDefaults.createBuilder(NetworkConfiguration.RAFT);
    for (int id = 1; id <= MEMBERS.size(); id++) {
      EncryptionKey key = EncryptionKey.fromSeed(new Hash(id, 0, 0, 0).toByteArray());
      builder
          .addOrganizations(
              Organization.newBuilder()
                  .setId(id)
                  .setName(MEMBERS.get(id - 1))
                  .addRoles(id <= 2 ? "trader" : MEMBERS.get(id - 1))
                  .addAdminKeys(createPublicKey())
                  .addEncryptionKeys(key.getPublicKey()))
          .addPeers(createNode(id, id));
      runners.add(
          new FunctionRunner(
              new BundledContracts(List.of(grain)),
              new MemberSecrets(new Keyring(id, List.of(key)), (_, _) -> Optional.of(BALANCE))));
    }
    builder
        .addOrderers(createNode(MEMBERS.size() + 1, 1))
        .setNextOrganizationId(MEMBERS.size() + 1)
        .setNextNodeId(MEMBERS.size() + 2)
        .addContracts(
            ContractDefinitions.create(
                CONTRACT_ID, grain.getDescriptor(), builder.getOrganizationsList()));
    configuration =
        NetworkConfiguration.fromGenesis(
            Genesis.newBuilder()
                .setFormatVersion(1)
                .setConfiguration(builder)
                .build()
                .toByteString());
  }

  /** Each call is a function and its {@code name=value} arguments, separated by spaces. */
  SignedProposal createProposal(String member, List<String> calls) {
    SignedProposal.Builder signed = SignedProposal.newBuilder().setRecordsRejection(true);
    List<FunctionCall> functions = calls.stream().map(call -> parseCall(call, signed)).toList();
    boolean isAtomic = calls.size() > 1;
    var proposal =
        new Proposal(
            MEMBERS.indexOf(member) + 1,
            Proposal.ADMIN_IDENTITY,
            isAtomic ? AtomicCalls.CONTRACT_ID : CONTRACT_ID,
            isAtomic ? AtomicCalls.FUNCTION_ID : functions.getFirst().functionId(),
            isAtomic ? AtomicCalls.encodeArguments(functions) : functions.getFirst().arguments(),
            ByteString.copyFromUtf8(UUID.randomUUID().toString()),
            System.currentTimeMillis(),
            1,
            0);
    return signed.setProposal(proposal.encode()).build();
  }

  ProposalRun.EncodedResult computeResult(String member, SignedProposal signed) {
    int memberId = MEMBERS.indexOf(member) + 1;
    Proposal proposal = Proposal.decode(signed.getProposal());
    return new ProposalRun(
            runners.get(memberId - 1),
            signed,
            new CallBatch.Call(proposal, this),
            configuration.getNetworkId(),
            ADMIN,
            memberId == proposal.organizationId())
        .computeResult();
  }

  /** Applies the writes of {@code call}. No benchmark depends on the sum of a delta. */
  void commitCall(String member, String call) {
    ProposalRun.EncodedResult encoded =
        computeResult(member, createProposal(member, List.of(call)));
    if (encoded.result().kind() != ResultKind.EXECUTION) {
      throw new IllegalStateException(call + " is rejected: " + encoded.rejectionMessage());
    }
    for (KeyEntry entry : encoded.result().keys()) {
      if (entry.change() instanceof Change.Write write) {
        StateEntry old = state.get(entry.stateKey());
        OrganizationSet guards =
            Objects.requireNonNullElse(
                write.guards(), old == null ? OrganizationSet.EMPTY : old.storedGuards());
        state.put(entry.stateKey(), new StateEntry(Versions.INITIAL, guards, write.value()));
      }
    }
  }

  @Override
  public @Nullable StateEntry get(ByteString stateKey) {
    return state.get(stateKey);
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    return state.entrySet().stream()
        .filter(
            row ->
                StateKeys.compare(startKey, row.getKey()) <= 0
                    && StateKeys.compare(row.getKey(), endKey) < 0)
        .sorted(Map.Entry.comparingByKey(StateKeys::compare))
        .limit(rowLimit)
        .map(row -> new StateRow(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public long getHeight() {
    return 0;
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return configuration;
  }

  @Override
  public void close() {}

  private FunctionCall parseCall(String call, SignedProposal.Builder signed) {
    List<String> words = List.of(call.split(" ", -1));
    FunctionTarget target =
        ProposalCalls.findTarget("grain", words.getFirst(), configuration).orElseThrow();
    SortedMap<Integer, ByteString> texts = new TreeMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("=", 2);
      texts.put(target.parameterNames().indexOf(parts[0]), ByteString.copyFromUtf8(parts[1]));
    }
    List<Optional<ByteString>> arguments =
        new ArrayList<>(Collections.nCopies(texts.lastKey() + 1, Optional.empty()));
    texts.forEach(
        (index, text) -> {
          ByteString argument = text;
          if (target.secretIndexes().contains(index)) {
            var opening =
                new Opening(
                    new Hash(++valueKeyCount, 0, 0, 0)
                        .toByteString()
                        .substring(0, Opening.VALUE_KEY_BYTES),
                    text);
            signed.addOpenings(opening.toMessage());
            argument = opening.encodeArgument();
          }
          arguments.set(index, Optional.of(argument));
        });
    return new FunctionCall(CONTRACT_ID, target.functionId(), 0, arguments, false);
  }

  private static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSigningKey(createPublicKey())
        .build();
  }

  private static ByteString createPublicKey() {
    return SigningKey.generate().getVerifyingKey().getBytes();
  }
}
