package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;

/** The one update that brings a network of an earlier release to this one. */
public final class ReleaseUpgrade {
  private static final Limits RULES_1_DEFAULT_LIMITS =
      Limits.newBuilder()
          .setMaxBlockTransactions(2_000)
          .setMaxBlockBytes(4 << 20)
          .setMaxBundleTransactions(250)
          .setMaxBundleBytes(1 << 20)
          .setMaxTransactionBytes(256 << 10)
          .setMaxRangeRows(10_000)
          .setExpiryWindowBlocks(4_000)
          .setBlockTimeoutMs(25)
          .build();

  private ReleaseUpgrade() {}

  /**
   * Sets this release's rules, bundled contracts and default limits. It keeps each limit that the
   * members have changed, and each contract that they have replaced by a JAR.
   */
  public static void applyTo(ConfigurationDraft draft) {
    Configuration current = draft.build();
    if (current.getRulesVersion() == 1) {
      for (FieldDescriptor field : Limits.getDescriptor().getFields()) {
        if (current.getLimits().getField(field).equals(RULES_1_DEFAULT_LIMITS.getField(field))) {
          draft
              .getBuilder()
              .getLimitsBuilder()
              .setField(field, ConfigurationDefaults.LIMITS.getField(field));
        }
      }
    }
    draft.getBuilder().setRulesVersion(NetworkConfiguration.RULES_VERSION);
    for (Contract contract : ServiceLoader.load(Contract.class)) {
      ContractDescriptor descriptor = contract.getDescriptor();
      if (current.getContractsList().stream()
          .anyMatch(
              definition ->
                  definition.getName().equals(descriptor.name())
                      && definition.getCodeHash().isEmpty()
                      && definition.getVersion() < descriptor.version())) {
        draft.putContract(descriptor, ByteString.EMPTY);
      }
    }
  }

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

  /** Upgrades a running cluster if it needs that, and if its directory has every member's keys. */
  public static void upgradeCluster(ClusterDirectory cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    NetworkConfiguration known = cluster.loadGenesisConfiguration();
    if (!isNeeded(known)) {
      return;
    }
    known = readNewestConfiguration(cluster, known);
    List<String> names = known.getOrganizations().stream().map(Organization::getName).toList();
    if (!isNeeded(known)) {
      return;
    }
    if (!cluster.listOrganizationNames().containsAll(names)) {
      progress.accept(
          "The network is of an earlier release, and commits nothing until its members approve 'wuhollow config propose upgrade'");
      return;
    }
    var submitter = new Member(cluster.loadOrganization(names.getFirst()), cluster);
    NetworkConfiguration current = submitter.fetchConfiguration(known.getNumber());
    if (isNeeded(current)) {
      UpdateSubmitter.Result result =
          new UpdateSubmitter(submitter).submitUpdate(current, signUpgrade(cluster, current));
      for (String name : names) {
        UpdatesFile.writeUpdates(cluster.getOrganizationPath(name), result.configuration());
      }
      progress.accept(
          "Upgraded the network to this release's rules and contracts in block " + result.height());
    }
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

  private static boolean isNeeded(NetworkConfiguration current) {
    return !createUpgraded(current).equals(current.getMessage());
  }

  private static Configuration createUpgraded(NetworkConfiguration current) {
    var draft = new ConfigurationDraft(current.getMessage());
    applyTo(draft);
    return draft.build();
  }

  private static SignedConfigurationUpdate signUpgrade(
      ClusterDirectory cluster, NetworkConfiguration current) throws IOException {
    ByteString update = UpdateRules.createUpdate(current, createUpgraded(current)).toByteString();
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
