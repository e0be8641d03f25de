package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;

/** Brings a test cluster of an earlier release to this one, with the keys of all its members. */
public final class ClusterUpgrade {
  private static final String COMPLETION_MESSAGE =
      "Upgraded the network to this release's rules and contracts";

  private ClusterUpgrade() {}

  /**
   * Renews each certificate of release 0.2.0 or earlier whose node has the name of a removed one.
   * It names no signing key, so the other nodes would take it for the removed node's.
   */
  public static void renewAmbiguousCertificates(ClusterDirectory cluster, Consumer<String> progress)
      throws IOException {
    NetworkConfiguration known =
        readNewestConfiguration(cluster, cluster.loadGenesisConfiguration());
    for (String name : cluster.listNodeNames()) {
      NodeDefinition node = known.findNode(name);
      if (node == null || !known.isNameReused(node)) {
        continue;
      }
      NodeDirectory directory = cluster.getNode(name);
      TlsCredential credential = TlsCredential.read(directory.getCredentialFile());
      String owner = credential.getOrganizationName();
      if (!credential.hasSigningKey() && cluster.listOrganizationNames().contains(owner)) {
        Member.renewNodeCertificate(
            cluster.loadOrganization(owner).loadCertificateAuthority(),
            CertificateAuthority.DEFAULT_VALIDITY,
            directory,
            known);
        progress.accept(
            "Renewed the certificate of " + name + ", which has the name of a removed node");
      }
    }
  }

  /**
   * Activates all remaining stages on a running cluster. If the directory lacks a member's keys, or
   * a node still runs an earlier release, it only says so.
   */
  public static void activateRelease(ClusterDirectory cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    NetworkConfiguration known = cluster.loadGenesisConfiguration();
    if (ReleaseUpgrade.isComplete(known.getMessage())) {
      return;
    }
    known = readNewestConfiguration(cluster, known);
    if (ReleaseUpgrade.isComplete(known.getMessage())) {
      return;
    }
    List<String> names = known.getOrganizations().stream().map(Organization::getName).toList();
    if (!cluster.listOrganizationNames().containsAll(names)) {
      progress.accept(
          "The network %s until its members approve 'wuhollow config propose upgrade'"
              .formatted(
                  known.getRulesVersion() < NetworkConfiguration.MIN_ENDORSED_RULES_VERSION
                      ? "is of an earlier release, and commits nothing"
                      : "keeps the previous release's rules or contracts"));
      return;
    }
    try {
      activateStages(
          cluster,
          loadMember(cluster, names.getFirst()).fetchConfiguration(known.getNumber()),
          progress);
    } catch (ActivationRefusedException e) {
      progress.accept("This release is not activated yet: " + e.getMessage());
    }
  }

  private static void activateStages(
      ClusterDirectory cluster, NetworkConfiguration initial, Consumer<String> progress)
      throws IOException, InterruptedException {
    NetworkConfiguration current = initial;
    while (!ReleaseUpgrade.isComplete(current.getMessage())) {
      // A new key goes only to the peers that the member's directory knows.
      installConfiguration(cluster, current);
      var draft = new ConfigurationDraft(current.getMessage());
      String description = draftNextStep(cluster, draft);
      UpdateSubmitter.Result result =
          new UpdateSubmitter(loadMember(cluster, current.getOrganizations().getFirst().getName()))
              .submitUpdate(current, signUpdate(cluster, current, draft.build()));
      current = result.configuration();
      progress.accept(description + " in block " + result.height());
    }
    installConfiguration(cluster, current);
  }

  /** The keys get their own update, so that each peer has its private key before it needs it. */
  private static String draftNextStep(ClusterDirectory cluster, ConfigurationDraft draft)
      throws IOException {
    if (draft.getBuilder().getRulesVersion() < NetworkConfiguration.RULES_VERSION) {
      ReleaseUpgrade.applyNextStage(draft, List.of());
      return ReleaseUpgrade.isComplete(draft.build())
          ? COMPLETION_MESSAGE
          : "Activated rules version " + NetworkConfiguration.RULES_VERSION;
    }
    List<String> names =
        draft.build().getOrganizationsList().stream()
            .filter(member -> member.getEncryptionKeysCount() == 0)
            .map(Organization::getName)
            .toList();
    if (names.isEmpty()) {
      Optional<String> obstacle = ReleaseUpgrade.findContractObstacle(draft.build(), List.of());
      if (obstacle.isPresent()) {
        throw new ActivationRefusedException(obstacle.get());
      }
      ReleaseUpgrade.applyNextStage(draft, List.of());
      return COMPLETION_MESSAGE;
    }
    for (String name : names) {
      draft.addEncryptionKey(
          name, new KeyRotation(loadMember(cluster, name)).prepareEncryptionKey());
    }
    return "Registered the members' encryption keys";
  }

  private static void installConfiguration(ClusterDirectory cluster, NetworkConfiguration current)
      throws IOException {
    for (Organization organization : current.getOrganizations()) {
      UpdatesFile.writeUpdates(cluster.getOrganizationPath(organization.getName()), current);
    }
  }

  private static Member loadMember(ClusterDirectory cluster, String name) throws IOException {
    return new Member(cluster.loadOrganization(name), cluster);
  }

  private static NetworkConfiguration readNewestConfiguration(
      ClusterDirectory cluster, NetworkConfiguration genesis) throws IOException {
    NetworkConfiguration newest = genesis;
    for (String name : cluster.listNodeNames()) {
      NetworkConfiguration configuration =
          UpdatesFile.applyUpdates(cluster.getNode(name).path(), genesis);
      newest = configuration.getNumber() > newest.getNumber() ? configuration : newest;
    }
    return newest;
  }

  private static SignedConfigurationUpdate signUpdate(
      ClusterDirectory cluster, NetworkConfiguration current, Configuration next)
      throws IOException {
    ByteString update = UpdateRules.createUpdate(current, next).toByteString();
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization member : current.getOrganizations()) {
      signed.addApprovals(
          UpdateRules.createApproval(
              current.getNetworkId(),
              update,
              member.getId(),
              cluster.loadOrganization(member.getName()).loadAdminKey()));
    }
    return signed.build();
  }
}
