package org.wuhollow.governance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.PublicFiles;

/**
 * Stores a proposal. Each approval is a file beside it, so that organizations can sign in parallel.
 */
public record ProposalFile(Path path) {
  private static final String APPROVAL_SUFFIX = ".approval";

  /** Checks and writes the proposal, and deletes the approvals of an earlier one. */
  public UpdateProposal writeProposal(NetworkConfiguration base, Configuration next)
      throws IOException {
    return writeProposal(UpdateProposal.create(base, next));
  }

  /** Writes the proposal, and deletes the approvals of an earlier one. */
  public UpdateProposal writeProposal(UpdateProposal proposal) throws IOException {
    PublicFiles.writeFile(path, proposal.encode());
    for (Path file : listApprovalFiles()) {
      Files.delete(file);
    }
    return proposal;
  }

  /** Returns the proposal with its approvals, which are not verified. */
  public UpdateProposal readProposal() throws IOException {
    UpdateProposal proposal = readWithoutApprovals();
    List<Approval> approvals = new ArrayList<>();
    for (Path file : listApprovalFiles()) {
      approvals.add(ApprovalFiles.readApproval(file));
    }
    return new UpdateProposal(proposal.base(), proposal.updateBytes(), approvals);
  }

  public UpdateProposal readWithoutApprovals() throws IOException {
    return UpdateProposal.decode(Files.readAllBytes(path), path.toString());
  }

  /**
   * Signs {@code proposal} with an admin key or the recovery key, and returns the approval's file.
   */
  public Path writeApproval(UpdateProposal proposal, String organizationName, SigningKey key)
      throws IOException {
    Path file = path.resolveSibling(path.getFileName() + "." + organizationName + APPROVAL_SUFFIX);
    ApprovalFiles.writeApproval(
        file, proposal.approve(organizationName, key).approvals().getLast());
    return file;
  }

  private List<Path> listApprovalFiles() throws IOException {
    Pattern pattern =
        Pattern.compile(
            Pattern.quote(path.getFileName() + ".") + "[^.]+" + Pattern.quote(APPROVAL_SUFFIX));
    try (Stream<Path> files = Files.list(path.toAbsolutePath().resolveSibling(""))) {
      return files
          .filter(file -> pattern.matcher(file.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }
}
