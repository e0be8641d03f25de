package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.ConfigurationText;
import org.wuhollow.governance.ProposalFile;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.transport.ApprovalFiles;

/** The steps that need no running node. */
class FormationTest {
  @TempDir Path root;
  private Consortium consortium;

  @BeforeEach
  void createMembers() throws IOException {
    consortium = new Consortium(root);
    for (String name : List.of("cedar", "alder", "birch")) {
      consortium.createMember(name, name + "-orderer1", name + "-peer1");
    }
    consortium.agreeOnNetwork(
        "name: test\nordering: raft\nlimits: {block_timeout_ms: 40}\n",
        GovernanceTest.OPENING_CALLS);
  }

  @AfterEach
  void closeConsortium() {
    consortium.close();
  }

  @Test
  void foundersAssembleTheSameGenesisAndKeepKeysPrivate() throws IOException {
    consortium.signAndJoin();
    assertThat(consortium.getPublicPath("alder").resolve("genesis.bin"))
        .hasSameBinaryContentAs(consortium.getPublicPath("cedar").resolve("genesis.bin"));
    assertThat(
            CommandResult.runCommand(
                    List.of(
                        "genesis",
                        "state",
                        "--public",
                        consortium.getPublicPath("birch").toString()))
                .assertSuccess()
                .output())
        .contains("account/1/2/USD/main", "\"integer\":100000");
    try (Stream<Path> files = Files.walk(consortium.getPrivatePath("alder"))) {
      List<Path> keyFiles =
          files.filter(file -> file.toString().matches(".*[.](key|pem)")).toList();
      assertThat(keyFiles)
          .hasSize(10)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void joinNamesTheFounderThatSignedOtherBalances() throws IOException {
    Files.writeString(
        consortium.getPublicPath("birch").resolve("opening.jsonl"),
        GovernanceTest.OPENING_CALLS.replace("1000.00", "9000.00"));
    for (String name : List.of("alder", "birch", "cedar")) {
      consortium.runWithPublicFiles(name, "genesis sign").assertSuccess();
    }
    consortium.broadcastFiles("*.approval");
    consortium
        .runWithPublicFiles("alder", "member join")
        .assertFailure("lacks the signatures of [birch]");
    consortium.sendFiles("birch", "alder", "*.bin");
    consortium
        .runWithPublicFiles("alder", "member join")
        .assertFailure("alder has signed another genesis");
  }

  @Test
  void signRefusesBadPublicFiles() throws IOException {
    Path bundle = consortium.getPublicPath("alder").resolve("alder.member.json");
    Files.writeString(bundle, Files.readString(bundle).replace("127.0.0.1", "127.0.0.2"));
    consortium
        .runWithPublicFiles("alder", "genesis sign")
        .assertFailure("bundle of alder", "differs");
    Files.writeString(
        consortium.getPublicPath("birch").resolve("opening.jsonl"),
        GovernanceTest.OPENING_CALLS.replace("1000.00", "-1"));
    consortium.runWithPublicFiles("birch", "genesis sign").assertFailure("opening.jsonl, line 2");
    Files.writeString(
        consortium.getPublicPath("cedar").resolve("birch.member.json"), "{\"format_version\":1}");
    consortium
        .runWithPublicFiles("cedar", "genesis sign")
        .assertFailure("birch.member.json is not a valid member bundle");
  }

  @Test
  void nodeRefusesAGenesisThatItsOrganizationHasNotSigned() throws IOException {
    consortium.signAndJoin();
    NodeDirectory node = consortium.getMember("alder").getDirectory().getNode("alder-peer1");
    Genesis genesis = node.loadGenesisConfiguration().getGenesis();
    Files.write(
        node.path().resolve("genesis.bin"),
        genesis.toBuilder().setNetworkName("other").build().toByteArray());
    assertThatThrownBy(() -> NodeContext.open(node)).hasMessageContaining("no signature of alder");

    Files.write(node.path().resolve("genesis.bin"), genesis.toByteArray());
    Files.copy(
        consortium.getPublicPath("alder").resolve("genesis.birch.approval"),
        node.getGenesisApprovalFile(),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> NodeContext.open(node)).hasMessageContaining("no signature of alder");
  }

  @Test
  void oneOrganizationsApprovalsCountOnce() throws IOException {
    consortium.signAndJoin();
    Path file = writeProposal(draft -> draft.setLimit("block_timeout_ms", "10"));
    assertThat(consortium.signProposal("alder", "change", "alder", "").assertSuccess().output())
        .contains(
            "- limit block_timeout_ms: 40\n+ limit block_timeout_ms: 10\n",
            "Signed: [alder]",
            "Not ready");
    consortium
        .submitProposal("alder", "change")
        .assertFailure("[alder] do not satisfy the governance policy");

    Path copy =
        Files.move(
            file.resolveSibling("change.alder.approval"),
            file.resolveSibling("change.birch.approval"));
    consortium
        .signProposal(
            "alder",
            "change",
            "alder",
            "--key " + consortium.getPrivatePath("alder").resolve("keys/recovery.key"))
        .assertSuccess();
    consortium.submitProposal("alder", "change").assertFailure("two approvals of alder");

    ApprovalFiles.writeApproval(
        copy, ApprovalFiles.readApproval(copy).toBuilder().setOrganizationId(2).build());
    consortium.submitProposal("alder", "change").assertFailure("approval of birch is by neither");
  }

  @Test
  void proposalThatLeavesNoFaultToleranceIsRefused() throws IOException {
    consortium.signAndJoin();
    assertThatThrownBy(() -> writeProposal(draft -> draft.removeNode("birch-orderer1")))
        .hasMessageContaining("tolerate no fault");
    assertThatThrownBy(
            () ->
                writeProposal(
                    draft ->
                        Stream.of("birch-orderer1", "cedar-orderer1")
                            .forEach(name -> draft.getNode(name).setPort(1))))
        .hasMessageContaining("would lose the quorum");
  }

  /** A field that the difference omitted could be changed without any signer seeing it. */
  @Test
  void differenceShowsAChangeOfAnyField() throws IOException {
    consortium.signAndJoin();
    Configuration current =
        consortium.getMember("alder").getDirectory().loadGenesisConfiguration().getMessage();
    List<Message> variants = listSingleFieldChanges(current);
    assertThat(variants)
        .hasSizeGreaterThan(30)
        .allSatisfy(
            variant ->
                assertThat(ConfigurationText.formatDifference(current, (Configuration) variant))
                    .as("%s", variant)
                    .isNotEmpty());
  }

  private static List<Message> listSingleFieldChanges(Message message) {
    List<Message> variants = new ArrayList<>();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              variants.add(message.toBuilder().clearField(field).build());
              if (value instanceof Message child) {
                listSingleFieldChanges(child)
                    .forEach(
                        changed ->
                            variants.add(message.toBuilder().setField(field, changed).build()));
              } else if (value instanceof List<?> items
                  && items.getLast() instanceof Message child) {
                listSingleFieldChanges(child)
                    .forEach(
                        changed ->
                            variants.add(
                                message.toBuilder()
                                    .setRepeatedField(field, items.size() - 1, changed)
                                    .build()));
              }
            });
    return variants;
  }

  private Path writeProposal(Consumer<ConfigurationDraft> change) throws IOException {
    NetworkConfiguration genesis =
        consortium.getMember("alder").getDirectory().loadGenesisConfiguration();
    var draft = new ConfigurationDraft(genesis.getMessage());
    change.accept(draft);
    Path file = consortium.getPublicPath("alder").resolve("change");
    new ProposalFile(file).writeProposal(genesis, draft.build());
    return file;
  }
}
