package org.wuhollow.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EXTRACTABLE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_LOCAL;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_NEVER_EXTRACTABLE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_SENSITIVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.testsupport.InstalledPrograms;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.pkcs11.Pkcs11Signer;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;

/** Keys in SoftHSM. A process has one configuration of it, so all its tests are in this class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeviceKeyTest {
  private static final String PIN = "pin-7391-secret";
  private static final byte[] MESSAGE = {1, 2, 3};

  @TempDir Path root;
  private Path module;
  private Path pinFile;
  private Path tokenDirectory;

  @BeforeAll
  void createTokens(@TempDir Path directory) throws Exception {
    Path program = InstalledPrograms.requireProgram("softhsm2-util");
    module = program.resolveSibling("../lib/softhsm/libsofthsm2.so").toRealPath();
    pinFile = Files.writeString(directory.resolve("pin"), PIN + "\n");
    tokenDirectory = Files.createDirectory(directory.resolve("tokens"));
    Files.writeString(
        Path.of(Objects.requireNonNull(System.getenv("SOFTHSM2_CONF"), "the POM sets it")),
        "directories.tokendir = " + tokenDirectory + "\n");
    for (String label : List.of("bank keys", "unused")) {
      List<String> command = new ArrayList<>(List.of(program.toString(), "--init-token", "--free"));
      command.addAll(List.of("--module", module.toString(), "--label", label));
      command.addAll(List.of("--pin", PIN, "--so-pin", "87654321"));
      runProcess(new ProcessBuilder(command)).assertSuccess();
    }
  }

  @Test
  void memberFoundsGovernsAndTradesWithKeysInTheDevice() throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMemberWithOptions(
          "alder", " --pkcs11 " + formatUri(), "alder-orderer1", "alder-peer1");
      consortium.createMember("birch", "birch-peer1");
      consortium.createMember("cedar", "cedar-peer1");
      consortium.agreeOnNetwork("name: test\nordering: raft\n", "");
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar");
      TestCluster member = consortium.getMember("alder");
      Path directory = consortium.getPrivatePath("alder");
      Path adminFile = directory.resolve("keys/admin.key");
      String firstAdmin = Files.readString(adminFile);

      consortium.applyChange("rotate-keys --admin", "alder", "birch");
      member.runCommand("member sync").assertSuccess();
      assertThat(Files.readString(adminFile)).isNotEqualTo(firstAdmin);

      member.runCommand("identity enroll clerk --roles bank --pkcs11", formatUri()).assertSuccess();
      Path clerkFile = directory.resolve("identities/clerk.key");
      Files.writeString(
          clerkFile, Files.readString(clerkFile).replace("&pin-source=" + pinFile, ""));
      assertThat(invokeWithPin(directory, "").assertInvalidRequest("WUHOLLOW_PKCS11_PIN").output())
          .isEmpty();
      CommandResult committed = invokeWithPin(directory, PIN).assertSuccess();
      assertThat(committed.parseJson().path("status").asText()).isEqualTo("committed");
      assertThat(committed.toString()).doesNotContain(PIN);

      member.runCommand("identity enroll plain --roles bank").assertSuccess();
      member
          .runCommand("identity enroll plain --roles bank --pkcs11", formatUri())
          .assertInvalidRequest("has a key already");
      for (Path file : List.of(adminFile, clerkFile, directory.resolve("keys/recovery.key"))) {
        assertThat(Files.readString(file)).startsWith("pkcs11:").doesNotContain(PIN);
      }
      replaceKeysWithRecoveryKey(consortium, directory.resolve("keys/recovery.key"));
      assertNoKeyIsExtractable();
    }
  }

  private void replaceKeysWithRecoveryKey(Consortium consortium, Path keyFile) throws IOException {
    consortium.createMemberWithOptions("alder", " --pkcs11 " + formatUri());
    consortium.sendFiles("alder", "birch", "alder.member.json");
    String change =
        consortium.proposeChange(
            "birch",
            "replace-keys " + consortium.getPublicPath("birch").resolve("alder.member.json"));
    consortium.collectSignatures("birch", change, "birch", "cedar");
    consortium.submitProposal("birch", change).assertFailure("lacks its approval");
    consortium.signProposal("birch", change, "alder", "--key " + keyFile).assertSuccess();
    consortium.submitProposal("birch", change).assertSuccess();
  }

  @Test
  void signerLogsInAgainAfterItsSessionEnds() throws Exception {
    Pkcs11Signer signer = Pkcs11Signer.openKey(generateKey());
    byte[] expected = signer.signMessage(MESSAGE);

    openSession().logout();
    Files.writeString(pinFile, "");
    try {
      assertThatThrownBy(() -> signer.signMessage(MESSAGE)).isInstanceOf(SignerException.class);
    } finally {
      Files.writeString(pinFile, PIN);
    }

    assertThat(signer.signMessage(MESSAGE)).isEqualTo(expected);
    assertThatThrownBy(() -> new SigningKey(signer).toPkcs8())
        .hasMessageContaining("cannot be exported");
  }

  @Test
  void signerWorksAgainAfterItsDeviceHasReturned() throws Exception {
    Pkcs11Signer signer = Pkcs11Signer.openKey(generateKey());
    byte[] expected = signer.signMessage(MESSAGE);

    Path absentDirectory = Files.move(tokenDirectory, tokenDirectory.resolveSibling("absent"));
    try {
      assertThatThrownBy(() -> signer.signMessage(MESSAGE)).isInstanceOf(SignerException.class);
    } finally {
      Files.move(absentDirectory, tokenDirectory);
    }
    // A module restarts at most every 2 s.
    Thread.sleep(2_100);

    assertThat(signer.signMessage(MESSAGE)).isEqualTo(expected);
  }

  @Test
  void existingKeyIsFoundByItsLabel() throws IOException {
    Pkcs11Uri generated = Pkcs11Signer.generateKey(Pkcs11Uri.parse(formatUri()), "ceremony+1");
    Path file = root.resolve("admin.key");
    Files.writeString(file, formatUri().replace("?", ";object=ceremony+1?"));

    assertThat(generated.findPublicKey()).contains(SigningKeyFiles.readKey(file).getVerifyingKey());
    assertThatThrownBy(
            () -> {
              var node = new NodeDirectory(root);
              Files.createDirectories(node.getSigningKeyFile().getParent());
              Files.copy(file, node.getSigningKeyFile());
              node.loadSigningKey();
            })
        .hasMessageContaining("a node signs too often");
  }

  @Test
  void signatureOfAnotherKeyIsRefused() throws IOException {
    String otherKey = SigningKey.generate().getVerifyingKey().toHex();
    Pkcs11Signer signer =
        Pkcs11Signer.openKey(
            Pkcs11Uri.parse(generateKey().toString().replaceFirst("[0-9a-f]{64}$", otherKey)));

    assertThatThrownBy(() -> signer.signMessage(MESSAGE))
        .hasMessageContaining("does not match its public key");
  }

  @Test
  void wrongPinReachesTheTokenOnce() throws IOException {
    Path wrongPinFile = Files.writeString(root.resolve("pin"), "wrong-pin");
    Pkcs11Uri uri =
        Pkcs11Uri.parse(
            "pkcs11:token=unused?module-path=%s&pin-source=file:%s"
                .formatted(module, wrongPinFile));

    assertThatThrownBy(() -> Pkcs11Signer.generateKey(uri, "key"))
        .hasMessage("PKCS #11 token 'unused': the PIN is incorrect")
        .hasRootCauseInstanceOf(PKCS11Exception.class);
    assertThatThrownBy(() -> Pkcs11Signer.generateKey(uri, "key"))
        .hasMessage("PKCS #11 token 'unused': the PIN is incorrect")
        .hasRootCauseExactlyInstanceOf(IOException.class);
  }

  @Test
  void badUriIsExplainedWithoutItsPin() {
    CommandResult result =
        initializeMember(formatUri() + "&pin-value=" + PIN)
            .assertInvalidRequest("must not hold the PIN");
    assertThat(result.toString()).doesNotContain(PIN);
    initializeMember("pkcs11:token=a").assertInvalidRequest("needs module-path");
    initializeMember("pkcs11:token=%zz").assertInvalidRequest("percent-encoded");
    initializeMember(formatUri().replace("bank", "other")).assertFailure("no such token");
    initializeMember("pkcs11:token=a?module-path=/none.so").assertFailure("/none.so");
  }

  private CommandResult initializeMember(String uri) {
    return CommandResult.runCommand(
        List.of(
            "member init alder --roles bank --dir %s/private --public %s/public --pkcs11 %s"
                .formatted(root, root, uri)
                .split(" ", -1)));
  }

  private String formatUri() {
    return "pkcs11:token=bank%%20keys?module-path=%s&pin-source=%s".formatted(module, pinFile);
  }

  private Pkcs11Uri generateKey() throws IOException {
    return Pkcs11Signer.generateKey(Pkcs11Uri.parse(formatUri()), "test");
  }

  /** The product has initialized the module, and its login holds for the whole process. */
  private Session openSession() throws IOException, PKCS11Exception {
    for (Slot slot : PKCS11Module.getInstance(module.toString()).getSlotList(true)) {
      if (slot.getToken().getTokenInfo().getLabel().strip().equals("bank keys")) {
        return slot.getToken().openSession(false);
      }
    }
    throw new AssertionError("the token is missing");
  }

  private void assertNoKeyIsExtractable() throws IOException, PKCS11Exception {
    Session session = openSession();
    long[] handles = session.findAllObjectsSingle(AttributeVector.newPrivateKey());
    assertThat(handles).hasSizeGreaterThanOrEqualTo(5);
    for (long handle : handles) {
      AttributeVector key =
          session.getAttrValues(
              handle, CKA_LOCAL, CKA_SENSITIVE, CKA_EXTRACTABLE, CKA_NEVER_EXTRACTABLE);
      assertThat(List.of(key.local(), key.sensitive(), key.neverExtractable())).containsOnly(true);
      assertThat(key.extractable()).isFalse();
    }
    session.closeSession();
  }

  private CommandResult invokeWithPin(Path directory, String pin) throws Exception {
    var builder =
        new ProcessBuilder(
            JavaProcesses.createCommand(
                "-XX:TieredStopAtLevel=1 org.wuhollow.cli.Main invoke --json --timeout-s 120 --identity clerk --dir %s grain open_account owner=alder account=main currency=USD"
                    .formatted(directory)
                    .split(" ", -1)));
    builder.environment().put("WUHOLLOW_PKCS11_PIN", pin);
    return runProcess(builder);
  }

  private static CommandResult runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), output, error);
  }
}
