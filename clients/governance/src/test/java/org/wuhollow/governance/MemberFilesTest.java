package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.text.Normalizer;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.protocol.CommodityEntry;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/** The offline steps of a network whose only founder is alder. */
final class MemberFilesTest {
  @TempDir private Path directory;
  private Path publicDirectory;
  private Member member;
  private NetworkConfiguration configuration;

  @BeforeEach
  void formNetwork() throws IOException {
    publicDirectory = directory.resolve("public");
    Member.create(
        directory.resolve("alder"),
        "alder",
        List.of("bank"),
        List.of(
            createRequest("o1", NodeRole.ORDERER, 7000),
            createRequest("p1", NodeRole.PEER, 7010),
            createRequest("p2", NodeRole.PEER, 7020)),
        publicDirectory,
        null);
    member = Member.of(OrganizationDirectory.load(directory.resolve("alder")));
    Files.writeString(publicDirectory.resolve("network.yaml"), "name: grain\nordering: raft\n");
    configuration = new GenesisAssembler(publicDirectory, List.of()).signGenesis(member);
    new NetworkInstaller(member).joinNetwork(publicDirectory, null);
  }

  @Test
  void newEncryptionKeyIsDurableAtThePeersButNotAtTheOrderer() throws Throwable {
    assertThat(recordSyncedPaths(() -> new KeyRotation(member).prepareEncryptionKey()))
        .contains(
            "alder/keys/encryption",
            "alder/nodes/p1/keys/encryption",
            "alder/nodes/p2/keys/encryption");
    assertThat(EncryptionKeyFiles.readKeys(getFile("nodes/p2"))).hasSize(2);
    assertThat(EncryptionKeyFiles.readKeys(getFile("nodes/o1"))).isEmpty();
  }

  @Test
  void olderKeyBackupRepairsADamagedKeyAndRemovesNone() throws IOException {
    Path backup = directory.resolve("backup");
    new EncryptionKeys(member).backUpKeys(backup);
    Path firstFile = EncryptionKeyFiles.listFiles(member.getPath()).getFirst();
    new KeyRotation(member).prepareEncryptionKey();
    Files.writeString(firstFile, "damaged");

    new EncryptionKeys(member).restoreKeys(backup);

    assertThat(EncryptionKeyFiles.readKeys(member.getPath())).hasSize(2);
    assertThat(EncryptionKeyFiles.listMissingKeyNumbers(member.getPath(), configuration, 1))
        .isEmpty();
  }

  @Test
  void restoreTakesTheIntactKeysOfABackupAndNamesTheMissingOnes() throws IOException {
    Path backup = directory.resolve("backup");
    Path listedFile = EncryptionKeyFiles.listFiles(member.getPath()).getFirst();
    new KeyRotation(member).prepareEncryptionKey();
    new EncryptionKeys(member).backUpKeys(backup);
    Files.write(backup.resolve(member.getPath().relativize(listedFile)), new byte[0]);
    for (Path file : EncryptionKeyFiles.listFiles(member.getPath())) {
      Files.delete(file);
    }

    assertThat(new EncryptionKeys(member).restoreKeys(backup))
        .anyMatch(line -> line.startsWith("Skipped " + backup))
        .anyMatch(line -> line.startsWith(member.getPath() + " lacks the encryption keys [0]"));
    assertThat(EncryptionKeyFiles.readKeys(member.getPath())).hasSize(1);
  }

  @Test
  void kubernetesSecretCompressesUpdatesThatDoNotFit() throws IOException {
    NetworkConfiguration latest = configuration;
    for (int index = 0; index < 50; index++) {
      Configuration.Builder next = latest.getMessage().toBuilder();
      next.getLimitsBuilder().setBlockTimeoutMs((int) latest.getNumber() + 100);
      SignedConfigurationUpdate update =
          UpdateProposal.create(latest, next.build())
              .approve("alder", member.organization().loadAdminKey())
              .toSignedUpdate();
      latest = latest.applyUpdate(update);
    }
    UpdatesFile.writeUpdates(member.getPath(), latest);
    UpdatesFile.writeUpdates(getFile("nodes/p1"), latest);
    long updatesBytes = Files.size(getFile("nodes/p1/updates.bin"));
    Files.write(getFile("nodes/p1/keys/padding"), new byte[(1 << 20) - (int) updatesBytes]);

    KubernetesExport.writeFiles(member, false, directory);

    List<JsonNode> contents =
        new ObjectMapper()
            .readTree(directory.resolve(KubernetesExport.SECRETS_FILE).toFile())
            .findValues(UpdatesFile.FILE_NAME);
    List<Boolean> areCompressed = new ArrayList<>();
    for (JsonNode content : contents) {
      Files.write(directory.resolve(UpdatesFile.FILE_NAME), content.binaryValue());
      if (UpdatesFile.applyUpdates(directory, configuration).getNumber() == latest.getNumber()) {
        areCompressed.add(content.binaryValue().length < updatesBytes);
      }
    }
    assertThat(areCompressed).as("the peer's, and the gateway's").containsExactly(true, false);
  }

  @Test
  void joinWithAnOldExportKeepsTheLaterUpdatesOfANode() throws IOException {
    Configuration.Builder next = configuration.getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(100);
    UpdatesFile.writeUpdates(
        getFile("nodes/o1"),
        configuration.applyUpdate(
            UpdateProposal.create(configuration, next.build())
                .approve("alder", member.organization().loadAdminKey())
                .toSignedUpdate()));
    Files.write(getFile("nodes/p1/updates.bin"), new byte[] {9, 1});

    new NetworkInstaller(member).joinNetwork(publicDirectory, null);

    assertThat(UpdatesFile.readConfiguration(getFile("nodes/o1")).getNumber()).isEqualTo(1);
    assertThat(UpdatesFile.readConfiguration(getFile("nodes/p1")).getNumber()).isZero();
  }

  @Test
  void keyBackupRefusesTheMembersOwnDirectory() {
    assertThatThrownBy(() -> new EncryptionKeys(member).backUpKeys(member.getPath()))
        .hasMessageContaining("another directory");
  }

  @Test
  void keyBackupWithoutAListedKeyFails() throws IOException {
    Files.delete(EncryptionKeyFiles.listFiles(member.getPath()).getFirst());
    new KeyRotation(member).prepareEncryptionKey();
    assertThatThrownBy(() -> new EncryptionKeys(member).backUpKeys(directory.resolve("backup")))
        .hasMessageContainingAll("incomplete", "keys [0]");
  }

  @Test
  void bundleOfFormatVersion1HasNoEncryptionKey() throws IOException {
    Path file = publicDirectory.resolve("alder.member.json");
    Files.writeString(
        file, Files.readString(file).replaceAll(".*encryption_key.*", "").replace(": 2,", ": 1,"));
    assertThat(MemberBundle.read(file).toOrganization(1))
        .isEqualTo(configuration.findOrganization(1).toBuilder().clearEncryptionKeys().build());
  }

  @Test
  void waitingKeyIsDurableWithItsNewDirectories() throws Throwable {
    assertThat(recordSyncedPaths(() -> new KeyRotation(member).prepareAdminKey(null)))
        .containsSubsequence("alder", "alder/next", "alder/next/keys/.tmp", "alder/next/keys");
  }

  @Test
  void bothKeysAreDurableBeforeTheirSourcesAreRemoved() throws Throwable {
    ByteString oldKey = readKey("keys/admin.key");
    ByteString newKey = rotateAdminKey();
    assertThat(recordSyncedPaths(this::installConfiguration))
        .containsSubsequence(
            "alder/retired/.tmp",
            "alder/retired",
            "alder/keys/.tmp",
            "alder/keys",
            "alder/next/keys");
    assertThat(readKey("keys/admin.key")).isEqualTo(newKey);
    assertThat(readKey("retired/1-admin.key")).isEqualTo(oldKey);
    assertThat(getFile("next/keys")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedActivationCanBeRepeated(boolean isKeyReplaced) throws IOException {
    ByteString oldKey = readKey("keys/admin.key");
    ByteString newKey = rotateAdminKey();
    Files.createDirectory(getFile("retired"));
    Files.copy(getFile("keys/admin.key"), getFile("retired/1-admin.key"));
    if (isKeyReplaced) {
      Files.copy(findWaitingFile(), getFile("keys/admin.key"), StandardCopyOption.REPLACE_EXISTING);
    }
    installConfiguration();
    assertThat(readKey("keys/admin.key")).isEqualTo(newKey);
    assertThat(readKey("retired/1-admin.key")).isEqualTo(oldKey);
  }

  @Test
  void activatesWaitingKeyOfEarlierRelease() throws IOException {
    ByteString newKey = rotateAdminKey();
    Files.move(findWaitingFile(), getFile("next/keys/admin.key"));
    installConfiguration();
    assertThat(readKey("keys/admin.key")).isEqualTo(newKey);
  }

  @Test
  void eachProposalGetsNewKeysAndAnEarlierOneCanStillApply() throws IOException {
    ByteString firstKey = rotateAdminKey();
    var rotation = new KeyRotation(member);
    assertThat(rotation.prepareAdminKey(null)).isNotEqualTo(firstKey);
    assertThat(
            List.of(
                rotation.prepareRecoveryKey(null),
                rotation.prepareRecoveryKey(null),
                rotation.prepareTlsRoot(),
                rotation.prepareTlsRoot()))
        .doesNotHaveDuplicates();
    installConfiguration();
    assertThat(readKey("keys/admin.key")).isEqualTo(firstKey);
  }

  @Test
  void readmittedNodeGetsItsNewIdOnceItsOldDataIsGone() throws IOException {
    var removal = new ConfigurationDraft(configuration.getMessage());
    removal.removeNode("p2");
    applyDraft(removal);
    var admission = new ConfigurationDraft(configuration.getMessage());
    admission.addNode("alder", member.loadBundle().nodes().getLast());
    applyDraft(admission);
    NodeDirectory node = member.nodes().getNode("p2");
    Path oldData = Files.createDirectories(node.getDataDirectory().resolve("markers"));

    assertThatThrownBy(this::installConfiguration).hasMessageContaining("p2 is admitted again");
    Files.delete(oldData);
    installConfiguration();
    assertThat(node.loadSettings().nodeId()).isEqualTo(configuration.findNode("p2").getId());
  }

  @Test
  void nodeWhoseSettingsWereMovedToItsHostNeedsNoChange() throws IOException {
    Files.delete(member.nodes().getNode("p2").getSettingsFile());
    assertThat(new NetworkInstaller(member).installConfiguration(configuration)).isEmpty();
  }

  @Test
  void stateOfDeletedOpeningFileIsRefusedButSuppliedStateIsUsed() throws IOException {
    var assembler = new GenesisAssembler(publicDirectory, List.of());
    Path callsFile = Files.createFile(publicDirectory.resolve("opening.jsonl"));
    ByteString stateHash = assembler.assembleGenesis().getGenesis().getInitialStateHash();
    Files.delete(callsFile);
    assertThatThrownBy(assembler::assembleGenesis)
        .hasMessageContaining("was built from opening.jsonl");

    Path stateFile = publicDirectory.resolve("initial-state.bin");
    Path suppliedFile = Files.move(stateFile, directory.resolve("supplied.bin"));
    assertThat(assembler.assembleGenesis().getGenesis().getInitialStateHash()).isEmpty();
    Files.move(suppliedFile, stateFile);
    assertThat(assembler.assembleGenesis().getGenesis().getInitialStateHash())
        .isEqualTo(stateHash)
        .isNotEmpty();
  }

  @Test
  void genesisListsTheCommoditiesOfTheSettings() throws IOException {
    Files.writeString(
        publicDirectory.resolve("network.yaml"),
        "commodities: {sunflowers: {pounds_per_bushel: 28, base_moisture: 9.5}}\n",
        StandardOpenOption.APPEND);

    assertThat(
            new GenesisAssembler(publicDirectory, List.of())
                .assembleGenesis()
                .getMessage()
                .getCommoditiesList())
        .containsExactly(
            CommodityEntry.newBuilder()
                .setName("sunflowers")
                .setPoundsPerBushel(28)
                .setBaseMoistureBasisPoints(950)
                .build());
  }

  @Test
  void networkIdDoesNotDependOnTheEncodingOfAnAccent() throws IOException {
    assertThat(computeNetworkId(Normalizer.Form.NFD))
        .isEqualTo(computeNetworkId(Normalizer.Form.NFC));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026.10", "1e3", "yes", "2026_10", "0x1f", "007"})
  void networkNameIsTheTextAsWritten(String name) throws IOException {
    Files.writeString(
        publicDirectory.resolve("network.yaml"), "name: " + name + "\nordering: raft\n");

    assertThat(
            new GenesisAssembler(publicDirectory, List.of())
                .assembleGenesis()
                .getGenesis()
                .getNetworkName())
        .isEqualTo(name);
  }

  @Test
  void differenceShowsAChangedOrder() {
    Configuration current = configuration.getMessage();

    assertThat(
            ConfigurationText.formatDifference(
                current,
                current.toBuilder()
                    .clearPeers()
                    .addAllPeers(current.getPeersList().reversed())
                    .build()))
        .containsExactly("- order of peers: [p1, p2]", "+ order of peers: [p2, p1]");
    assertThat(
            ConfigurationText.formatDifference(current, current.toBuilder().removePeers(0).build()))
        .noneMatch(line -> line.contains("order of"));
  }

  @Test
  void writingAKeyDeletesOnlyTheTemporaryFilesOfEndedProcesses() throws IOException {
    Path abandoned = Files.copy(getFile("keys/recovery.key"), getFile("keys/.key-999999999-1.tmp"));
    Path inUse = Files.createFile(getFile("keys/.key-" + ProcessHandle.current().pid() + "-1.tmp"));

    member.renewCertificates(member.organization().loadCertificateAuthority(), Duration.ofDays(1));

    assertThat(abandoned).doesNotExist();
    assertThat(inUse).exists();
  }

  @Test
  void renewalRefusesARootThatTheConfigurationDoesNotList() throws IOException {
    byte[] credential = Files.readAllBytes(getFile("keys/tls.pem"));
    CertificateAuthority.generate("alder", Instant.now()).root().write(getFile("keys/tls-ca.pem"));

    assertThatThrownBy(() -> member.renewAllCertificates(List.of(), Duration.ofDays(1)))
        .hasMessageContaining("does not list");
    assertThat(getFile("keys/tls.pem")).hasBinaryContent(credential);
  }

  @Test
  void renewalTakesAMovedSigningKeyFromTheConfiguration() throws IOException {
    for (String name : List.of("o1", "p1", "p2")) {
      NodeDirectory node = member.nodes().getNode(name);
      // Release 0.2.0 put no signing key into a certificate.
      member
          .organization()
          .loadCertificateAuthority()
          .issueNodeCredential(name, ByteString.EMPTY, Instant.now(), Duration.ofDays(1))
          .write(node.getCredentialFile());
      Files.delete(node.getSigningKeyFile());
    }
    Files.delete(member.nodes().getNode("p1").getSettingsFile());
    // The directory of a removed node has the name, but not the ID, of its replacement.
    member.nodes().getNode("p2").updateSettings(Map.of("node_id", 9));

    member.renewAllCertificates(List.of(), Duration.ofDays(1));

    byte[] signingKey = configuration.findNode("o1").getSigningKey().toByteArray();
    assertThat(readSubject("o1")).contains("CN=o1", "UID=" + HexFormat.of().formatHex(signingKey));
    assertThat(readSubject("p1")).doesNotContain("UID=");
    assertThat(readSubject("p2")).doesNotContain("UID=");
  }

  private String readSubject(String nodeName) throws IOException {
    return TlsCredential.read(member.nodes().getNode(nodeName).getCredentialFile())
        .certificate()
        .getSubjectX500Principal()
        .getName();
  }

  @Test
  void renewalRefusesANodeOfAnotherNetwork() throws IOException {
    NodeDirectory node = member.nodes().getNode("p2");
    byte[] credential = Files.readAllBytes(node.getCredentialFile());
    Files.write(
        node.path().resolve("genesis.bin"),
        configuration.getGenesis().toBuilder().setNetworkName("other").build().toByteArray());

    assertThatThrownBy(() -> member.renewAllCertificates(List.of(node), Duration.ofDays(1)))
        .hasMessageContaining("has joined network");
    assertThat(node.getCredentialFile()).hasBinaryContent(credential);
  }

  @Test
  void retiringARootNeedsAQuorumOfRenewedOrderers() throws Exception {
    Genesis.Builder genesis = configuration.getGenesis().toBuilder();
    Path credentialFile = member.nodes().getNode("o1").getCredentialFile();
    var service =
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            responses.onNext(HeadResponse.newBuilder().setIsCurrent(true).build());
            responses.onCompleted();
          }
        };
    try (var orderer = new Transport(credentialFile, () -> configuration, Clock.systemUTC())) {
      int port = orderer.startServer("127.0.0.1", 0, List.of(service)).getPort();
      var authority = CertificateAuthority.generate("alder", Instant.now());
      ByteString root = ByteString.copyFrom(authority.root().encodeCertificate());
      genesis.getConfigurationBuilder().getOrderersBuilder(0).setPort(port);
      genesis.getConfigurationBuilder().getOrganizationsBuilder(0).addTlsRoots(root);
      configuration = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
      var draft = new ConfigurationDraft(configuration.getMessage());
      draft.getOrganization("alder").clearTlsRoots().addTlsRoots(root);
      NetworkConfiguration next = approveDraft(draft);
      var submitter = new UpdateSubmitter(member);

      assertThatThrownBy(() -> submitter.checkRunningOrderers(configuration, next, Duration.ZERO))
          .hasMessageContaining("would lose the quorum");
      member.renewCertificates(authority, Duration.ofDays(1));
      submitter.checkRunningOrderers(configuration, next, Duration.ofMinutes(1));
    }
  }

  @Test
  void outdatedBundleCannotListAReplacedKeyAgain() throws IOException {
    Organization original = configuration.findOrganization(1);
    var rotation = new ConfigurationDraft(configuration.getMessage());
    rotation
        .getOrganization("alder")
        .setRecoveryKey(new KeyRotation(member).prepareRecoveryKey(null));
    configuration = approveDraft(rotation);

    var reversal = new ConfigurationDraft(configuration.getMessage());
    reversal.getOrganization("alder").setRecoveryKey(original.getRecoveryKey());
    assertThatThrownBy(() -> approveDraft(reversal))
        .hasMessageContaining("an earlier one has replaced");
  }

  @Test
  void readmissionCannotListAReplacedEncryptionKeyAgain() throws IOException {
    Configuration readmission =
        configuration.getMessage().toBuilder()
            .setOrganizations(0, member.loadBundle().toOrganization(2))
            .build();
    WithdrawnKeys.refuseWithdrawnKeys(configuration, readmission);

    var rotation = new ConfigurationDraft(configuration.getMessage());
    rotation.addEncryptionKey("alder", new KeyRotation(member).prepareEncryptionKey());
    NetworkConfiguration rotated = approveDraft(rotation);
    assertThatThrownBy(() -> WithdrawnKeys.refuseWithdrawnKeys(rotated, readmission))
        .hasMessageContaining("member init");
  }

  @Test
  void newPolicyCannotCountAMemberTwice() {
    Configuration.Builder next = configuration.getMessage().toBuilder();
    Organization alder = next.getOrganizations(0);
    next.addOrganizations(alder.toBuilder().setId(2).setName("birch"))
        .addOrganizations(alder.toBuilder().setId(3).setName("cedar"));
    var draft = new ConfigurationDraft(next.build());

    draft.setGovernancePolicy("OR(AND(alder, birch), AND(alder, cedar))");
    ValueChecks.checkNewValues(configuration.getMessage(), draft.build());
    draft.setGovernancePolicy("AND(OR(alder, birch), OR(alder, cedar))");
    assertThatThrownBy(() -> ValueChecks.checkNewValues(configuration.getMessage(), draft.build()))
        .hasMessageContaining("names alder in two terms");
    ValueChecks.checkNewValues(draft.build(), draft.build());
    Configuration previousRelease = draft.build().toBuilder().setRulesVersion(4).build();
    assertThatThrownBy(() -> ValueChecks.checkNewValues(previousRelease, draft.build()))
        .hasMessageContaining("names alder in two terms");
  }

  @Test
  void auditorOfASuccessorCannotUnwrapTheKeysThatWereLeftForIt() throws IOException {
    Path auditor = directory.resolve("auditor");
    Path auditorFile = directory.resolve("for-auditor.json");
    Path successorFile = directory.resolve("for-successor.json");
    var keys = new EncryptionKeys(member);
    keys.wrapKeysForBundle(
        configuration, createRecipient(EncryptionKeyFiles.generateKey(auditor)), auditorFile);
    var auditedKeys = WrappedKeys.unwrapFile(auditorFile, EncryptionKeyFiles.readKeys(auditor));

    MemberBundle foundingBundle = createRecipient(auditedKeys.getLast().getPublicKey());
    assertThatThrownBy(() -> keys.wrapKeysForBundle(configuration, foundingBundle, successorFile))
        .hasMessageContaining("key of the member alder");

    ByteString newKey = EncryptionKeyFiles.generateKey(directory.resolve("successor"));
    keys.wrapKeysForBundle(configuration, createRecipient(newKey), successorFile);
    assertThatThrownBy(() -> WrappedKeys.unwrapFile(successorFile, auditedKeys))
        .isInstanceOf(IOException.class);
  }

  private static MemberBundle createRecipient(ByteString encryptionKey) {
    String keyText = ConfigurationText.formatBytes(encryptionKey);
    return new MemberBundle(2, "recipient", List.of(), "", "", keyText, "", List.of());
  }

  @Test
  void onlyARecoveryMayReplaceAllRootsOfAQuorumAtOnce() throws Exception {
    var authority = CertificateAuthority.generate("alder", Instant.now());
    var draft = new ConfigurationDraft(configuration.getMessage());
    draft
        .getOrganization("alder")
        .clearTlsRoots()
        .addTlsRoots(ByteString.copyFrom(authority.root().encodeCertificate()));
    NetworkConfiguration rotated = approveDraft(draft);
    var submitter = new UpdateSubmitter(member);

    assertThatThrownBy(() -> submitter.checkRunningOrderers(configuration, rotated, Duration.ZERO))
        .hasMessageContainingAll("would lose the quorum", "o1", "in a later update");

    draft
        .getOrganization("alder")
        .clearAdminKeys()
        .addAdminKeys(SigningKey.generate().getVerifyingKey().getBytes());
    submitter.checkRunningOrderers(configuration, approveDraft(draft), Duration.ZERO);
  }

  @Test
  void rotatedCertificatesAreValidForANodeThatMissedTheRotations() throws IOException {
    NetworkConfiguration stale = configuration;
    CertificateAuthority retired = member.organization().loadCertificateAuthority();
    for (int rotation = 0; rotation < 7; rotation++) {
      stale = rotation == 1 ? configuration : stale;
      var draft = new ConfigurationDraft(configuration.getMessage());
      draft
          .getOrganization("alder")
          .clearTlsRoots()
          .addTlsRoots(new KeyRotation(member).prepareTlsRoot());
      applyDraft(draft);
      installConfiguration();
    }
    assertThat(isOwnCertificateAccepted(stale)).isTrue();
    assertThat(isOwnCertificateAccepted(configuration)).isTrue();

    var leaf = new CertificateAuthority(TlsCredential.read(getFile("keys/tls.pem")));
    for (CertificateAuthority issuer : List.of(retired, leaf)) {
      member.renewCertificates(issuer.generateSuccessor(Instant.now()), Duration.ofDays(1));
      assertThat(isOwnCertificateAccepted(configuration)).isFalse();
    }
  }

  private boolean isOwnCertificateAccepted(NetworkConfiguration known) throws IOException {
    try (Transport transport = member.organization().openTransport(() -> known)) {
      return transport.isOwnCertificateAccepted();
    }
  }

  @Test
  void upgradeIgnoresThePolicyOfItsJar() {
    var draft = new ConfigurationDraft(configuration.getMessage());
    draft.putContract(
        new ContractDescriptor("notes", 1, "alder", List.of(), List.of()), ByteString.EMPTY);
    ContractDefinition first = draft.build().getContractsList().getLast();

    draft.putContract(
        new ContractDescriptor("notes", 2, "departed", List.of(), List.of()), ByteString.EMPTY);

    assertThat(draft.build().getContractsList().getLast())
        .isEqualTo(first.toBuilder().setVersion(2).build());
  }

  @Test
  void oneProposalCannotGiveAMembersNameToANewcomer() {
    Configuration.Builder next = configuration.getMessage().toBuilder();
    next.getOrganizationsBuilder(0).setId(2);

    assertThatThrownBy(() -> ValueChecks.checkNewValues(configuration.getMessage(), next.build()))
        .hasMessageContaining("in a later proposal");
  }

  private Hash computeNetworkId(Normalizer.Form nameForm) throws IOException {
    Files.writeString(
        publicDirectory.resolve("network.yaml"),
        Normalizer.normalize("name: blé\nordering: raft\n", nameForm));
    return new GenesisAssembler(publicDirectory, List.of()).assembleGenesis().getNetworkId();
  }

  private ByteString rotateAdminKey() throws IOException {
    ByteString key = new KeyRotation(member).prepareAdminKey(null);
    var draft = new ConfigurationDraft(configuration.getMessage());
    draft.getOrganization("alder").clearAdminKeys().addAdminKeys(key);
    applyDraft(draft);
    return key;
  }

  private void applyDraft(ConfigurationDraft draft) throws IOException {
    configuration = approveDraft(draft);
  }

  private NetworkConfiguration approveDraft(ConfigurationDraft draft) throws IOException {
    return configuration.applyUpdate(
        UpdateProposal.create(configuration, draft.build())
            .approve("alder", member.organization().loadAdminKey())
            .toSignedUpdate());
  }

  private void installConfiguration() throws IOException {
    new NetworkInstaller(member).installConfiguration(configuration);
  }

  /** Returns the targets of fsync in order, with ".tmp" as the name of each temporary file. */
  private List<String> recordSyncedPaths(Executable action) throws Throwable {
    Path file = directory.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(
            event ->
                directory
                    .relativize(Path.of(event.getString("path")))
                    .toString()
                    .replaceAll("\\.(key-\\d+-)?\\d+\\.tmp", ".tmp"))
        .toList();
  }

  private Path findWaitingFile() throws IOException {
    try (Stream<Path> files = Files.list(getFile("next/keys"))) {
      return files.findFirst().orElseThrow();
    }
  }

  private ByteString readKey(String name) throws IOException {
    return SigningKeyFiles.readKey(getFile(name)).getVerifyingKey().getBytes();
  }

  private Path getFile(String name) {
    return member.getPath().resolve(name);
  }

  private static NodeRequest createRequest(String name, NodeRole role, int port) {
    return new NodeRequest(name, role, Endpoint.parse("127.0.0.1:" + port), "", Map.of());
  }
}
