package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.ProposalFile;
import org.wuhollow.governance.ReleaseUpgrade;
import org.wuhollow.governance.UpdateProposal;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every kind of change, and the steps that all kinds share. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ProposalOptions {
  /** One kind of change. */
  interface Change {
    void applyTo(ConfigurationDraft draft, Member proposer) throws IOException;
  }

  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "F",
      description = "File to write the proposal to.")
  private Path file;

  @Option(
      names = "--amend",
      description = "Add this change to the proposal in F, and discard its approvals.")
  private boolean isAmendment;

  void printProgress(String text) {
    output.printProgress(text);
  }

  void proposeChange(Change change) throws IOException, InterruptedException {
    proposeChange(List.of(), change);
  }

  /** {@code leftBehindNames} are nodes that may halt at the proposal's rules version. */
  void proposeChange(List<String> leftBehindNames, Change change)
      throws IOException, InterruptedException {
    Member member = clientOptions.loadMember();
    if (!isAmendment && Files.exists(file)) {
      throw new IOException(file + " already exists; choose a new file, or pass --amend");
    }
    var proposalFile = new ProposalFile(file);
    UpdateProposal earlier = isAmendment ? proposalFile.readWithoutApprovals() : null;
    NetworkConfiguration base = earlier == null ? member.fetchConfiguration(0) : earlier.base();
    member.checkNetwork(base);
    var draft = new ConfigurationDraft(earlier == null ? base.getMessage() : earlier.getNext());
    int earlierRulesVersion = draft.getBuilder().getRulesVersion();
    List<String> allLeftBehindNames = new ArrayList<>(leftBehindNames);
    allLeftBehindNames.addAll(earlier == null ? List.of() : earlier.listLeftBehindNames());
    UpdateProposal proposal =
        UsageException.callWithArguments(
            () -> {
              change.applyTo(draft, member);
              return UpdateProposal.create(base, draft.build(), allLeftBehindNames);
            });
    // Other amendments work offline.
    if (proposal.getNext().getRulesVersion() > earlierRulesVersion) {
      proposal.checkNodeReleases(member).forEach(output::printProgress);
    }
    ConfigCommand.printProposal(output, proposalFile.writeProposal(proposal));
    ReleaseUpgrade.describeNextStage(base.getMessage(), proposal.getNext())
        .ifPresent(output::printProgress);
  }
}
