package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.text.Normalizer;
import java.util.Comparator;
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
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;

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
        publicDirectory);
    member = Member.of(OrganizationDirectory.load(directory.resolve("alder")));
    Files.writeString(publicDirectory.resolve("network.yaml"), "name: grain\nordering: raft\n");
    configuration = new GenesisAssembler(publicDirectory, List.of()).signGenesis(member);
    new NetworkInstaller(member).joinNetwork(publicDirectory, null);
  }

  @Test
  void waitingKeyIsDurableWithItsNewDirectories() throws Throwable {
    assertThat(recordSyncedPaths(() -> new KeyRotation(member).prepareAdminKey()))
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
    assertThat(rotation.prepareAdminKey()).isNotEqualTo(firstKey);
    assertThat(
            List.of(
                rotation.prepareRecoveryKey(),
                rotation.prepareRecoveryKey(),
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
  @ExpectedFailure("two encodings of an accent in the network's name give two network IDs")
  void networkIdDoesNotDependOnTheEncodingOfAnAccent() throws IOException {
    assertThat(computeNetworkId(Normalizer.Form.NFD))
        .isEqualTo(computeNetworkId(Normalizer.Form.NFC));
  }

  private Hash computeNetworkId(Normalizer.Form nameForm) throws IOException {
    Files.writeString(
        publicDirectory.resolve("network.yaml"),
        Normalizer.normalize("name: blé\nordering: raft\n", nameForm));
    return new GenesisAssembler(publicDirectory, List.of()).assembleGenesis().getNetworkId();
  }

  private ByteString rotateAdminKey() throws IOException {
    ByteString key = new KeyRotation(member).prepareAdminKey();
    var draft = new ConfigurationDraft(configuration.getMessage());
    draft.getOrganization("alder").clearAdminKeys().addAdminKeys(key);
    applyDraft(draft);
    return key;
  }

  private void applyDraft(ConfigurationDraft draft) throws IOException {
    configuration =
        configuration.applyUpdate(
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
                    .replaceAll("\\.\\d+\\.tmp", ".tmp"))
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
