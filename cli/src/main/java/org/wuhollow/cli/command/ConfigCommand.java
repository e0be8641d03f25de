package org.wuhollow.cli.command;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.governance.ConfigurationText;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.NetworkInstaller;
import org.wuhollow.governance.ProposalFile;
import org.wuhollow.governance.ReleaseUpgrade;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.governance.UpdateSubmitter;
import org.wuhollow.node.FailureText;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.SigningKeyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "config",
    description = "Shows and changes the network configuration.",
    subcommands = ProposeCommand.class)
final class ConfigCommand {
  @Command(name = "show", description = "Shows the configuration in force.")
  void showConfiguration(@Mixin ClientOptions clientOptions, @Mixin Output output)
      throws IOException, InterruptedException {
    printConfiguration(output, clientOptions.loadMember().fetchConfiguration(0));
  }

  @Command(
      name = "diff",
      description = "Shows what a proposal changes, and who has signed it. Works offline.")
  void showProposal(
      @Parameters(paramLabel = "F", description = "The proposal.") Path file, @Mixin Output output)
      throws IOException {
    printProposal(output, new ProposalFile(file).readProposal());
  }

  @Command(
      name = "sign",
      description = "Approves a proposal, in the file F.ORG.approval. Works offline.")
  void signProposal(
      @Parameters(paramLabel = "F", description = "The proposal.") Path file,
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--key",
              paramLabel = "K",
              description = "The admin or recovery key (default: keys/admin.key).")
          @Nullable Path keyFile,
      @Mixin Output output)
      throws IOException {
    var proposalFile = new ProposalFile(file);
    UpdateProposal proposal = proposalFile.readWithoutApprovals();
    Member member = clientOptions.loadMember();
    member.checkNetwork(proposal.base());
    Path approvalFile =
        proposalFile.writeApproval(
            proposal,
            member.getName(),
            keyFile == null
                ? member.organization().loadAdminKey()
                : SigningKeyFiles.readKey(keyFile));
    printProposal(output, proposalFile.readProposal());
    output.printProgress("Wrote " + approvalFile + "; send it to the submitter");
  }

  @Command(
      name = "submit",
      description =
          "Orders a proposal with the approvals beside it, and then acts as 'member sync'.")
  int submitProposal(
      @Parameters(paramLabel = "F", description = "The proposal.") Path file,
      @Mixin ClientOptions clientOptions,
      @Mixin Output output)
      throws IOException, InterruptedException {
    UpdateProposal proposal = new ProposalFile(file).readProposal();
    Member member = clientOptions.loadMember();
    UpdateSubmitter.Result result;
    try {
      result = new UpdateSubmitter(member).submitProposal(proposal);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof LedgerException cause)
          || cause.getCode() == ErrorCode.REJECTED) {
        throw e;
      }
      output.printProgress(
          "error: the outcome is unknown: "
              + cause.getMessage()
              + ". An orderer that has the update orders it once a quorum runs. Repeat this command until it succeeds or calls the update stale.");
      return ExitCodes.UNSETTLED;
    }
    try {
      installUpdate(member, proposal, result, output);
      return ExitCodes.SUCCESS;
    } catch (IOException | UncheckedIOException e) {
      // Exit code 1 would state a refusal.
      output.printProgress(
          "error: the update is in force; repeat this command. Cause: "
              + FailureText.describeFailure(e));
      return ExitCodes.UNSETTLED;
    }
  }

  private static void installUpdate(
      Member member, UpdateProposal proposal, UpdateSubmitter.Result result, Output output)
      throws IOException, InterruptedException {
    List<String> effects =
        new ArrayList<>(new NetworkInstaller(member).installConfiguration(result.configuration()));
    for (NodeDefinition node :
        Iterables.concat(proposal.base().getOrderers(), proposal.base().getPeers())) {
      String owner = proposal.base().getOrganizationName(node.getOrganizationId());
      NodeDefinition current = result.configuration().findNode(node.getName());
      if (!owner.equals(member.getName()) && (current == null || current.getId() != node.getId())) {
        String subject =
            current == null
                ? node.getName()
                : "The former %s, at %s:%s,"
                    .formatted(node.getName(), node.getHost(), node.getPort());
        effects.add(subject + " is not in the configuration; " + owner + " can stop it");
      }
    }
    long number = proposal.getNext().getNumber();
    output.printResult(
        Map.of("configuration", number, "height", result.height(), "effects", effects),
        String.format(
                Locale.ROOT,
                "Configuration %d is in force after block %d\n%s",
                number,
                result.height(),
                String.join("\n", effects))
            .strip());
    ReleaseUpgrade.describeNextStage(
            proposal.base().getMessage(), result.configuration().getMessage())
        .ifPresent(output::printProgress);
    output.checkWritten();
  }

  static void printConfiguration(Output output, NetworkConfiguration configuration)
      throws IOException {
    List<String> lines = ConfigurationText.formatConfiguration(configuration);
    output.printResult(
        Map.of(
            "network_id",
            configuration.getNetworkId().toHex(),
            "configuration",
            configuration.getNumber(),
            "lines",
            lines),
        String.join("\n", lines));
  }

  static void printProposal(Output output, UpdateProposal proposal) throws IOException {
    NetworkConfiguration base = proposal.base();
    List<String> difference = proposal.formatDifference();
    String policy = proposal.formatGovernancePolicy();
    List<String> signerNames = proposal.listSignerNames();
    Optional<String> refusal = proposal.findRefusal();
    output.printResult(
        Map.of(
            "network_id",
            base.getNetworkId().toHex(),
            "proposal_hash",
            proposal.getHash().toHex(),
            "configuration",
            proposal.getNext().getNumber(),
            "difference",
            difference,
            "governance_policy",
            policy,
            "required",
            proposal.listRequiredNames(),
            "signed",
            signerNames,
            "is_approved",
            refusal.isEmpty()),
        String.join(
            "\n",
            "Network  " + base.getNetworkId().toHex(),
            "Proposal "
                + proposal.getHash().toHex()
                + " replaces configuration "
                + base.getNumber(),
            String.join("\n", difference),
            "Needs: "
                + String.join(
                    " and ",
                    Stream.concat(Stream.of(policy), proposal.listRequiredNames().stream())
                        .toList()),
            "Signed: " + signerNames,
            refusal.map(reason -> "Not ready: " + reason).orElse("Ready to submit")));
  }
}
