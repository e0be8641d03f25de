package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.audit.validate.SequentialValidator;
import org.wuhollow.audit.validate.StatefulValidator;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.contract.spi.StateReader.Row;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.ApprovalFile;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * Builds a signed ledger of grain transactions, honest or not, and stores it as peers do.
 * Organization i runs peer i. Its admin, its peer and, for i = 1, the only orderer share one key.
 */
final class TestNetwork {
  static final int ELEVATOR = 1;
  static final int SELLER = 2;
  static final int BUYER = 3;
  static final int BANK = 4;
  static final int BARGE = 5;
  static final int CONTRACT_ID = 1;
  static final List<Integer> ALL_IDS = List.of(ELEVATOR, SELLER, BUYER, BANK, BARGE);

  private static final List<String> NAMES = List.of("elevator", "seller", "buyer", "bank", "barge");
  private static final List<String> ROLES =
      List.of("warehouse", "trader", "trader", "bank", "shipper,bank,warehouse");
  private static final ContractDescriptor PUBLIC_GRAIN =
      ContractVersions.selectVersion(new GrainContract(), 3).getDescriptor();
  private static final int ORDERER_ID = 6;

  /** A simulated transaction, whose fields a test can falsify before it is encoded. */
  static final class Draft {
    int creatorId;
    int clientKeyId;
    int functionId;
    long timestampMs;
    long salt;
    String reference = "";

    /** Set when the draft is committed. */
    ByteString transactionId;

    List<String> arguments;
    List<SimulationResult.KeyAccess> keys;
    List<SimulationResult.Event> events;
    byte[] returnValue = new byte[0];
    List<Integer> requiredIds;
    final List<TestSecrets.Sealed> secretArguments = new ArrayList<>();
    final List<SecretEvaluator.Payment> payments = new ArrayList<>();

    void removeCashChanges() {
      keys.removeIf(access -> new String(access.key(), UTF_8).startsWith("account"));
      payments.clear();
    }

    void writeValue(String key, byte[] value, List<Integer> guards) {
      byte[] encodedKey = key.getBytes(UTF_8);
      keys.removeIf(access -> Arrays.equals(access.key(), encodedKey));
      keys.add(
          new SimulationResult.KeyAccess(
              encodedKey, SimulationResult.NOT_READ, new Change.Write(value, guards)));
      keys.sort(Comparator.comparing(SimulationResult.KeyAccess::key, Arrays::compareUnsigned));
    }
  }

  final List<StoredBlock> blocks = new ArrayList<>();
  final ReplayState state = ReplayState.createEmpty();
  final TestSecrets secrets = new TestSecrets();
  final Genesis genesis;
  long timestampMs = 1;

  /** The organizations that the contract sees as members, all of which endorse. */
  List<Integer> memberIds = ALL_IDS;

  /** The table that the contract sees, whatever the configuration has. */
  List<CommodityDefinition> commodities = CommodityDefinition.DEFAULTS;

  private final List<KeyPair> keyPairs =
      Stream.generate(() -> generateKeyPair("Ed25519")).limit(NAMES.size()).toList();
  private final boolean isConfidential;
  private final int genesisGrainVersion;
  private ContractDescriptor grain;
  private final ByteString networkId;
  private final SequentialValidator validator;
  private ByteString blockHash;
  private long configurationNumber;
  private int membersVersion;
  private long draftCount;

  /** Runs version 3 of the contract, whose amounts are public, under rules version 1. */
  TestNetwork() {
    this(_ -> {});
  }

  /** {@code contractChange} alters the definition of the grain contract in the genesis. */
  TestNetwork(Consumer<ContractDefinition.Builder> contractChange) {
    this(false, contractChange);
  }

  private TestNetwork(boolean isConfidential, Consumer<ContractDefinition.Builder> contractChange) {
    this.isConfidential = isConfidential;
    grain = isConfidential ? new GrainContract().getDescriptor() : PUBLIC_GRAIN;
    genesisGrainVersion = grain.version();
    Configuration.Builder configuration = createConfiguration().toBuilder();
    contractChange.accept(configuration.getContractsBuilder(0));
    genesis = Genesis.newBuilder().setFormatVersion(1).setConfiguration(configuration).build();
    networkId = Digest.compute(Digest.NETWORK_ID, genesis.toByteString());
    blockHash = networkId;
    secrets.networkId = networkId;
    validator = new SequentialValidator(networkId, genesis.getConfiguration(), state);
  }

  /** Runs the current contract under the current rules. */
  static TestNetwork createConfidential() {
    return new TestNetwork(true, _ -> {});
  }

  /** Runs the code of that version from now on. Its definition must equal that of the genesis. */
  void selectGrainVersion(int version) {
    grain = ContractVersions.selectVersion(new GrainContract(), version).getDescriptor();
  }

  /** Simulates a function and its arguments, separated by spaces. */
  Draft simulate(int creatorId, String command) {
    List<String> words = List.of(command.split(" ", -1));
    ContractFunction function = grain.findFunction(words.getFirst()).orElseThrow();
    Draft draft = new Draft();
    draft.creatorId = creatorId;
    draft.clientKeyId = creatorId;
    draft.requiredIds =
        function.name().equals("decide_dispute")
            ? Stream.concat(memberIds.stream(), Stream.of(StatefulValidator.MAJORITY_ID)).toList()
            : memberIds;
    draft.functionId = grain.functions().indexOf(function);
    draft.timestampMs = timestampMs;
    draft.salt = ++draftCount;
    draft.arguments =
        function.parameterNames().stream()
            .map(
                name ->
                    words.stream()
                        .filter(word -> word.startsWith(name + "="))
                        .map(word -> word.substring(name.length() + 1))
                        .findFirst()
                        .orElse(null))
            .toList();
    List<org.wuhollow.contract.Organization> organizations =
        ALL_IDS.stream()
            .map(
                id ->
                    new org.wuhollow.contract.Organization(
                        id, NAMES.get(id - 1), Set.of(ROLES.get(id - 1).split(",", -1))))
            .toList();
    var evaluator =
        new SecretEvaluator(creatorId, function.parameterNames(), secrets.createCipher(draft));
    Invocation invocation =
        new Invocation(
            new Caller(organizations.get(creatorId - 1), "admin", Set.of()),
            draft.arguments,
            timestampMs,
            ByteBuffer.allocate(Digest.BYTES).putLong(1000 * draftCount).array(),
            new OrganizationDirectory(
                memberIds.stream().map(id -> organizations.get(id - 1)).toList(),
                organizations.stream().filter(member -> !memberIds.contains(member.id())).toList(),
                List.of(),
                new MinimumPeriods(1, 10),
                commodities),
            0,
            evaluator);
    SimulationResult result =
        evaluator.runSimulation(() -> Simulation.run(function, invocation, new PointReader(state)));
    draft.payments.addAll(evaluator.listPayments());
    draft.keys = new ArrayList<>(result.keys());
    draft.keys.removeIf(
        access ->
            access.change() == null
                && access.readVersion() == SimulationResult.NOT_READ
                && access.readBounds() == null);
    draft.events = result.events();
    draft.returnValue = result.returnValue();
    return draft;
  }

  void commit(int creatorId, String command) {
    assertThat(commit(simulate(creatorId, command))).containsExactly(ValidityFlag.VALID);
  }

  /** Commits one block, in which each draft is endorsed by exactly its required organizations. */
  List<ValidityFlag> commit(Draft... drafts) {
    Encoder batch = new Encoder();
    batch.writeList(List.of(drafts), draft -> batch.writeBytes(encodeBundle(draft).toByteArray()));
    ByteString flags = appendBlock(0, batch.toByteString()).getFlags();
    IntStream.range(0, drafts.length)
        .filter(index -> flags.byteAt(index) == ValidityFlag.VALID_VALUE)
        .forEach(index -> secrets.applyPayments(drafts[index].payments));
    return IntStream.range(0, flags.size())
        .mapToObj(index -> ValidityFlag.forNumber(flags.byteAt(index)))
        .toList();
  }

  /** Commits the first configuration update. */
  void commitUpdate(Configuration.Builder configuration, Integer... approverIds) {
    ByteString update =
        ConfigurationUpdate.newBuilder()
            .setPreviousConfigurationHash(networkId)
            .setConfiguration(configuration.setNumber(1))
            .build()
            .toByteString();
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (int id : approverIds) {
      signed
          .addApprovalsBuilder()
          .setOrganizationId(id)
          .setPublicKey(getPublicKey(id))
          .setSignature(
              sign(
                  id,
                  SignatureVerifier.CONFIGURATION,
                  Digest.compute(Digest.CONFIGURATION, update)));
    }
    appendBlock(1, signed.build().toByteString());
    configurationNumber++;
    if (isConfidential
        && !configuration
            .getOrganizationsList()
            .equals(genesis.getConfiguration().getOrganizationsList())) {
      membersVersion = 1;
    }
  }

  /** Stores {@code peerBlocks} in small segments, and returns the directory of the block log. */
  Path storePeer(Path cluster, String name, long firstHeight, List<StoredBlock> peerBlocks)
      throws IOException {
    Path directory = Files.createDirectories(cluster.resolve("nodes").resolve(name));
    Files.write(cluster.resolve("genesis.bin"), genesis.toByteArray());
    Files.write(directory.resolve("genesis.bin"), genesis.toByteArray());
    Files.writeString(directory.resolve("node.yaml"), "role: peer\nname: " + name);
    Path logDirectory = directory.resolve("data/blocks");
    try (SegmentedLog log =
        SegmentedLog.open(
            LocalFileSystem.INSTANCE,
            logDirectory,
            LogOptions.startingAt(firstHeight).withSegmentBytes(2048))) {
      peerBlocks.forEach(block -> log.append(block.toByteArray()));
      log.sync();
    }
    return logDirectory;
  }

  private StoredBlock appendBlock(int kind, ByteString payload) {
    Encoder header = new Encoder();
    header.writeNumbers(1, kind, blocks.size() + 1, configurationNumber, timestampMs);
    header.writeRaw(blockHash);
    header.writeList(List.of(Digest.compute(Digest.PAYLOAD, payload)), header::writeRaw);
    header.writeBytes(new byte[0]);
    ByteString hash = Digest.compute(Digest.BLOCK, header.toByteString());
    Block.Builder block = Block.newBuilder().addPayloads(payload);
    block
        .getSignedHeaderBuilder()
        .setHeader(header.toByteString())
        .addSignaturesBuilder()
        .setNodeId(ORDERER_ID)
        .setSignature(sign(1, SignatureVerifier.BLOCK, hash));
    BlockVerdict verdict = validator.validateBlock(block.build());
    blockHash = hash;
    blocks.add(
        StoredBlock.newBuilder()
            .setBlock(block)
            .setFlags(verdict.flags())
            .addAllFlagSubjects(verdict.flagSubjects())
            .setCommitHash(verdict.commitHash())
            .build());
    return blocks.getLast();
  }

  private ByteString encodeBundle(Draft draft) {
    ByteString salt = ByteString.copyFrom(ByteBuffer.allocate(16).putLong(draft.salt).array());
    ByteString proposal = encodeProposal(draft);
    ByteString id =
        Digest.compute(
            Digest.TRANSACTION_ID, networkId, Digest.compute(Digest.NONCE, salt), proposal);
    draft.transactionId = id;
    ByteString signature = sign(draft.clientKeyId, SignatureVerifier.TRANSACTION, id);
    ByteString result = encodeResult(draft);
    ByteString subsetDigest =
        Digest.compute(Digest.SUBSET, Digest.compute(Digest.LEAF, id, signature, result));
    var reservation = new Encoder();
    reservation.writeRaw(ByteString.copyFrom(new byte[Long.BYTES]));
    reservation.writeNumbers(blocks.size(), 0);
    ByteString root =
        draft.payments.isEmpty()
            ? subsetDigest
            : Digest.compute(Digest.RESERVED_SUBSET, subsetDigest, reservation.toByteString());
    Encoder bundle = new Encoder();
    bundle.writeNumbers(1, 1, 1);
    bundle.writeRaw(salt);
    bundle.writeBytes(proposal.toByteArray());
    bundle.writeRaw(signature);
    bundle.writeBytes(result.toByteArray());
    bundle.writeList(
        draft.requiredIds.stream().filter(ALL_IDS::contains).toList(),
        peerId -> {
          bundle.writeNumbers(peerId, 1);
          if (!draft.payments.isEmpty()) {
            bundle.writeNumbers(0, 0);
            bundle.writeRaw(reservation.toByteString());
          }
          bundle.writeNumbers(0, 1);
          bundle.writeRaw(sign(peerId, SignatureVerifier.ENDORSEMENT, root));
        });
    return bundle.toByteString();
  }

  private static ByteString encodeProposal(Draft draft) {
    Encoder proposal = new Encoder();
    proposal.writeNumbers(draft.creatorId);
    proposal.writeBytes("admin".getBytes(UTF_8));
    proposal.writeNumbers(CONTRACT_ID, draft.functionId);
    List<ByteString> arguments = new ArrayList<>();
    draft.arguments.forEach(
        text -> arguments.add(text == null ? null : ByteString.copyFromUtf8(text)));
    draft.secretArguments.forEach(value -> arguments.set(value.argumentIndex(), value.argument()));
    proposal.writeList(
        arguments,
        argument -> {
          proposal.writeNumbers(argument == null ? 0 : argument.size() + 1);
          proposal.writeRaw(Objects.requireNonNullElse(argument, ByteString.EMPTY));
        });
    proposal.writeBytes(draft.reference.getBytes(UTF_8));
    proposal.writeNumbers(draft.timestampMs, 1000);
    return proposal.toByteString();
  }

  private ByteString encodeResult(Draft draft) {
    Encoder result = new Encoder();
    result.writeNumbers(genesisGrainVersion, 0);
    result.writeList(draft.requiredIds, id -> result.writeNumbers(id));
    result.writeList(draft.keys, access -> writeKeyEntry(access, result));
    result.writeNumbers(0);
    result.writeList(
        draft.events,
        event -> {
          result.writeBytes(event.name().getBytes(UTF_8));
          result.writeBytes(event.payload());
        });
    result.writeBytes(draft.returnValue);
    boolean hasSecrets = !draft.secretArguments.isEmpty() || !draft.payments.isEmpty();
    // A majority overrides the guards of former members.
    List<Integer> overridableIds =
        ALL_IDS.stream()
            .filter(
                id ->
                    draft.requiredIds.contains(StatefulValidator.MAJORITY_ID)
                        && !memberIds.contains(id))
            .toList();
    int trailer =
        (membersVersion > 0 ? 16 : 0) | (hasSecrets ? 32 : 0) | (overridableIds.isEmpty() ? 0 : 64);
    IntStream.of(trailer, membersVersion)
        .filter(number -> number > 0)
        .forEach(result::writeNumbers);
    if (hasSecrets) {
      TestSecrets.writeSecrets(draft, result);
    }
    if (!overridableIds.isEmpty()) {
      result.writeList(overridableIds, id -> result.writeNumbers(id));
    }
    return result.toByteString();
  }

  private void writeKeyEntry(SimulationResult.KeyAccess access, Encoder result) {
    int operation =
        switch (access.change()) {
          case null -> 0;
          case Change.Write write -> write.guards() == null ? 1 : 2;
          case Change.Delete _ -> 3;
          case Change.Add _ -> 4;
        };
    boolean hasBounds = isConfidential && access.readBounds() != null;
    operation |= hasBounds ? 16 : 0;
    result.writeBytes(access.key());
    result.writeNumbers(
        access.readVersion() == SimulationResult.NOT_READ
            ? new long[] {operation}
            : new long[] {operation | 8, access.readVersion()});
    if (hasBounds) {
      result.writeSigned(access.readBounds().minimum());
      result.writeSigned(access.readBounds().maximum());
    }
    if (access.change() instanceof Change.Write write) {
      if (write.guards() != null) {
        result.writeList(write.guards(), id -> result.writeNumbers(id));
      }
      result.writeBytes(write.value());
    } else if (access.change() instanceof Change.Add add) {
      result.writeList(
          add.deltas(),
          delta ->
              List.of(delta.amount(), delta.minimum(), delta.maximum() ^ Long.MAX_VALUE)
                  .forEach(result::writeSigned));
    }
  }

  private Configuration createConfiguration() {
    Configuration.Builder configuration =
        Configuration.newBuilder()
            .setRulesVersion(isConfidential ? 4 : 1)
            .setOrderingPlugin("raft")
            .setNextOrganizationId(6)
            .setNextNodeId(7);
    configuration.getGovernancePolicyBuilder().setMajority(true);
    configuration
        .getLimitsBuilder()
        .setMaxBlockBytes(4 << 20)
        .setMaxBundleBytes(1 << 20)
        .setMaxBundleTransactions(10)
        .setMaxTransactionBytes(1 << 16)
        .setExpiryWindowBlocks(1000);
    configuration
        .addOrderersBuilder()
        .setId(ORDERER_ID)
        .setOrganizationId(1)
        .setSigningKey(getPublicKey(1));
    for (int id : ALL_IDS) {
      configuration
          .addOrganizationsBuilder()
          .setId(id)
          .setName(NAMES.get(id - 1))
          .addAllRoles(List.of(ROLES.get(id - 1).split(",", -1)))
          .addAllEncryptionKeys(isConfidential ? List.of(secrets.getPublicKey(id)) : List.of())
          .addAdminKeys(getPublicKey(id));
      configuration
          .addPeersBuilder()
          .setId(id)
          .setOrganizationId(id)
          .setSigningKey(getPublicKey(id));
    }
    ContractDefinition.Builder contract =
        configuration
            .addContractsBuilder()
            .setId(CONTRACT_ID)
            .setName(grain.name())
            .setVersion(grain.version());
    contract.getPolicyBuilder().setAnyOrganizations(3);
    grain
        .guardRules()
        .forEach(
            rule ->
                contract
                    .addGuardRulesBuilder()
                    .setKeyType(rule.keyType())
                    .addAllOrganizationSegments(rule.organizationSegments()));
    grain
        .functions()
        .forEach(
            function ->
                contract
                    .addFunctionsBuilder()
                    .setName(function.name())
                    .addAllSecretParameters(
                        function.secretParameterNames().stream()
                            .map(function.parameterNames()::indexOf)
                            .sorted()
                            .toList())
                    .addAllParameterNames(function.parameterNames()));
    return configuration.build();
  }

  /** Returns the content of a node's keys/genesis.approval. */
  byte[] encodeGenesisApproval(int organizationId) {
    ApprovalFile.Builder file = ApprovalFile.newBuilder().setFormatVersion(1);
    file.getApprovalBuilder()
        .setOrganizationId(organizationId)
        .setPublicKey(getPublicKey(organizationId))
        .setSignature(sign(organizationId, SignatureVerifier.GENESIS_APPROVAL, ByteString.EMPTY));
    return file.build().toByteArray();
  }

  private ByteString getPublicKey(int organizationId) {
    byte[] encoded = keyPairs.get(organizationId - 1).getPublic().getEncoded();
    return ByteString.copyFrom(encoded, encoded.length - 32, 32);
  }

  private ByteString sign(int organizationId, int domain, ByteString payload) {
    try {
      Signature signature = Signature.getInstance("Ed25519");
      signature.initSign(keyPairs.get(organizationId - 1).getPrivate());
      signature.update((byte) domain);
      signature.update(networkId.concat(payload).toByteArray());
      return ByteString.copyFrom(signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static KeyPair generateKeyPair(String algorithm) {
    try {
      return KeyPairGenerator.getInstance(algorithm).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private record PointReader(ReplayState state) implements StateReader {
    @Override
    public Row get(byte[] key) {
      StateValue value = state.get(CONTRACT_ID, key);
      return value == null ? null : new Row(key, value.version(), value.guards(), value.value());
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      List<Row> rows = new ArrayList<>();
      state.scan(
          CONTRACT_ID,
          startKey,
          endKey,
          (key, value) ->
              rows.add(new Row(key, value.version(), value.guards(), value.value()))
                  && rows.size() < rowLimit);
      return rows;
    }
  }
}
