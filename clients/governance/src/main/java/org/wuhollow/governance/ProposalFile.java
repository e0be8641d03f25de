package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationProposal;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.PublicFiles;

/**
 * A proposed update that is valid but for its approvals. Each approval is a file of its own beside
 * it, so that organizations can sign in parallel.
 *
 * @param base the configuration that it replaces
 */
public record ProposalFile(Path path, NetworkConfiguration base, ByteString updateBytes) {
  private static final int FORMAT_VERSION = 1;
  private static final String APPROVAL_SUFFIX = ".approval";

  /**
   * Checks and writes the proposal, and deletes the approvals of an earlier one at {@code path}.
   */
  public static ProposalFile create(Path path, NetworkConfiguration base, Configuration next)
      throws IOException {
    if (next.toBuilder().setNumber(base.getNumber()).build().equals(base.getMessage())) {
      throw new IllegalArgumentException(
          "the proposal changes nothing in configuration " + base.getNumber());
    }
    var proposal =
        new ProposalFile(path, base, UpdateRules.createUpdate(base, next).toByteString());
    proposal.checkUpdate();
    PublicFiles.writeFile(
        path,
        ConfigurationProposal.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setGenesis(base.getGenesisBytes())
            .addAllEarlierUpdates(base.listUpdates())
            .setUpdate(proposal.updateBytes)
            .build()
            .toByteArray());
    for (Path file : proposal.listApprovalFiles()) {
      Files.delete(file);
    }
    return proposal;
  }

  public static ProposalFile read(Path path) throws IOException {
    try {
      ConfigurationProposal message = ConfigurationProposal.parseFrom(Files.readAllBytes(path));
      if (message.getFormatVersion() != FORMAT_VERSION || message.getUpdate().isEmpty()) {
        throw new IOException(path + " is not a proposal of format_version " + FORMAT_VERSION);
      }
      var proposal =
          new ProposalFile(
              path,
              NetworkConfiguration.fromGenesis(message.getGenesis())
                  .applyUpdates(message.getEarlierUpdatesList()),
              message.getUpdate());
      proposal.checkUpdate();
      return proposal;
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(path + " is not a proposal: " + e.getMessage(), e);
    }
  }

  private void checkUpdate() throws IOException {
    ConfigurationUpdate update = UpdateRules.parseUpdate(updateBytes);
    // The difference that a signer reads is relative to base, and shows known fields only.
    if (!update.getPreviousConfigurationHash().equals(base.getHash().toByteString())
        || !update.equals(
            DiscardUnknownFieldsParser.wrap(ConfigurationUpdate.parser()).parseFrom(updateBytes))) {
      throw new IOException(
          path
              + " has fields that this release does not know, or does not replace the configuration that it holds");
    }
    NetworkConfiguration.requireSupportedRules(getNext());
    UpdateRules.checkTransition(base.getMessage(), getNext());
    ValueChecks.checkNewValues(base.getMessage(), getNext());
  }

  public Configuration getNext() {
    return UpdateRules.parseUpdate(updateBytes).getConfiguration();
  }

  /** Returns the hash of the configuration that the update installs. */
  public Hash getHash() {
    return Hash.compute(HashDomain.CONFIGURATION, updateBytes);
  }

  /** Signs with an admin key or the recovery key, and returns the approval's file. */
  public Path writeApproval(String organizationName, SigningKey key) throws IOException {
    Organization signer =
        streamOrganizations()
            .filter(organization -> organization.getName().equals(organizationName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        organizationName + " is not a member, and the proposal does not add it"));
    ByteString publicKey = key.getVerifyingKey().getBytes();
    if (!signer.getAdminKeysList().contains(publicKey)
        && !signer.getRecoveryKey().equals(publicKey)) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the key is neither an admin key nor the recovery key of %s in configuration %d; run 'wuhollow member sync' after a rotation, or pass --key",
              organizationName,
              base.getNumber()));
    }
    Path file = path.resolveSibling(path.getFileName() + "." + organizationName + APPROVAL_SUFFIX);
    ApprovalFiles.writeApproval(
        file, UpdateRules.createApproval(base.getNetworkId(), updateBytes, signer.getId(), key));
    return file;
  }

  public SignedConfigurationUpdate collectApprovals() throws IOException {
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(updateBytes);
    for (Path file : listApprovalFiles()) {
      signed.addApprovals(ApprovalFiles.readApproval(file));
    }
    return signed.build();
  }

  /**
   * Returns the names of the organizations that must approve whatever the governance policy says.
   */
  public List<String> listRequiredNames() {
    OrganizationSet affected = UpdateRules.getAffectedOrganizations(base.getMessage(), getNext());
    return streamOrganizations()
        .filter(member -> affected.contains(member.getId()))
        .map(this::describeApprover)
        .distinct()
        .toList();
  }

  private String describeApprover(Organization member) {
    int successorId = UpdateRules.findActingSuccessor(base.getMessage(), member.getId());
    return member.getName()
        + (successorId == 0
            ? ""
            : " (or its successor " + base.getOrganizationName(successorId) + ")");
  }

  public List<String> listSignerNames() throws IOException {
    return listNames(
        collectApprovals().getApprovalsList().stream().map(Approval::getOrganizationId).toList());
  }

  /** Returns why the approvals so far do not suffice, or empty if they do. */
  public Optional<String> findRefusal() throws IOException {
    try {
      var _ = base.applyUpdate(collectApprovals());
      return Optional.empty();
    } catch (ConfigurationException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private List<String> listNames(List<Integer> ids) {
    return streamOrganizations()
        .filter(organization -> ids.contains(organization.getId()))
        .map(Organization::getName)
        .distinct()
        .toList();
  }

  private Stream<Organization> streamOrganizations() {
    return Stream.concat(
        base.getOrganizations().stream(), getNext().getOrganizationsList().stream());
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
