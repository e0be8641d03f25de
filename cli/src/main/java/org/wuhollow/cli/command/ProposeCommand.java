package org.wuhollow.cli.command;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.governance.KeyRotation;
import org.wuhollow.governance.MemberBundle;
import org.wuhollow.governance.NodeRequest;
import org.wuhollow.governance.ReleaseUpgrade;
import org.wuhollow.peer.contract.ContractProcess;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.TlsCredential;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Each method is one kind of change. The difference, the signatures and the rules are shared. */
@Command(name = "propose", description = "Writes a proposal to change the configuration.")
final class ProposeCommand {
  @Command(name = "add-organization", description = "Admits an organization with its nodes.")
  void addOrganization(
      @Parameters(paramLabel = "BUNDLE", description = "Its file from 'member init'.")
          Path bundleFile,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    MemberBundle bundle = MemberBundle.read(bundleFile);
    options.proposeChange((draft, _) -> draft.addOrganization(bundle));
  }

  @Command(
      name = "remove-organization",
      description =
          "Removes an organization with its nodes. Records that it guards can then never change. A suspended one need not sign.")
  void removeOrganization(
      @Parameters(paramLabel = "ORG") String name, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> draft.removeOrganization(name));
  }

  @Command(
      name = "suspend",
      description =
          "Bars an organization from transacting, and from counting in any policy. It stays the guard of its records.")
  void suspendOrganization(
      @Parameters(paramLabel = "ORG") String name,
      @Option(
              names = "--allow-transactions",
              description =
                  "Let it create transactions, for example while its successor winds it up.")
          boolean mayTransact,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> draft.suspendOrganization(name, mayTransact));
  }

  @Command(name = "reinstate", description = "Ends an organization's suspension.")
  void reinstateOrganization(
      @Parameters(paramLabel = "ORG") String name, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> draft.endSuspension(name));
  }

  @Command(
      name = "successor",
      description =
          "Names the member that can replace the proposer's keys and nodes, and so control its assets, once the proposer is suspended.")
  void setSuccessor(
      @Parameters(paramLabel = "ORG", arity = "0..1", description = "Omit it to have no successor.")
          @Nullable String name,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, proposer) -> draft.setSuccessor(proposer.getName(), name));
    if (name != null) {
      options.printProgress(
          "%s can move your cash only with your encryption keys; run 'wuhollow member wrap-keys --for-bundle' with a new bundle of %s, and leave the file with a third party"
              .formatted(name, name));
    }
  }

  @Command(name = "roles", description = "Sets an organization's roles.")
  void setRoles(
      @Parameters(index = "0", paramLabel = "ORG") String name,
      @Parameters(index = "1..*", arity = "1..*", split = ",", paramLabel = "ROLE")
          List<String> roles,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange(
        (draft, _) -> draft.getOrganization(name).clearRoles().addAllRoles(roles));
  }

  @Command(
      name = "add-node",
      description = "Generates and admits nodes of the proposing organization.")
  void addNodes(
      @Mixin NewNodeOptions nodeOptions,
      @Option(
              names = "--replace",
              paramLabel = "NODE",
              description = "Remove this node in the same update.")
          @Nullable String replacedName,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    List<NodeRequest> requests = nodeOptions.createRequests();
    if (requests.isEmpty()) {
      throw new UsageException("add-node needs --peer or --orderer");
    }
    options.proposeChange(
        (draft, proposer) -> {
          if (replacedName != null) {
            draft.removeNode(replacedName);
          }
          for (NodeRequest request : requests) {
            draft.addNode(proposer.getName(), proposer.createPendingNode(request));
          }
        });
  }

  @Command(name = "remove-node", description = "Removes peers or orderers.")
  void removeNodes(
      @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> names.forEach(draft::removeNode));
  }

  @Command(name = "move-node", description = "Changes the address of a node.")
  void moveNode(
      @Parameters(index = "0", paramLabel = "NODE") String name,
      @Parameters(index = "1", paramLabel = "HOST:PORT") String address,
      @Option(names = "--site", paramLabel = "S", description = "Its new site.")
          @Nullable String site,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    Endpoint endpoint = UsageException.parseArgument("HOST:PORT", address, Endpoint::parse);
    options.proposeChange(
        (draft, _) -> {
          NodeDefinition.Builder node = draft.getNode(name);
          node.setHost(endpoint.host())
              .setPort(endpoint.port())
              .setSite(Objects.requireNonNullElse(site, node.getSite()));
        });
  }

  @Command(
      name = "rotate-keys",
      description = "Generates and lists new keys of the proposing organization.")
  void rotateKeys(
      @Option(names = "--admin", description = "Replace the admin key.") boolean isAdminRotated,
      @Option(names = "--recovery", description = "Replace the recovery key.")
          boolean isRecoveryRotated,
      @Option(
              names = "--tls-root",
              description = "Add a TLS root. The old one stays until retire-tls-roots.")
          boolean isRootRotated,
      @Option(
              names = "--encryption",
              description =
                  "Add the first or a further encryption key. Earlier ones stay, for earlier values.")
          boolean isEncryptionRotated,
      @Mixin Pkcs11Option pkcs11,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    if (!isAdminRotated && !isRecoveryRotated && !isRootRotated && !isEncryptionRotated) {
      throw new UsageException("rotate-keys needs --admin, --recovery, --tls-root or --encryption");
    }
    options.proposeChange(
        (draft, proposer) -> {
          var rotation = new KeyRotation(proposer);
          Organization.Builder entry = draft.getOrganization(proposer.getName());
          if (isEncryptionRotated) {
            draft.requireEncryptionRules();
            draft.addEncryptionKey(proposer.getName(), rotation.prepareEncryptionKey());
            options.printProgress(
                "Wrote a key to %s; before you submit, copy it to each peer on another host, and run 'wuhollow member backup-keys'. Afterwards repeat 'member wrap-keys' for a successor or an auditor"
                    .formatted(
                        proposer
                            .organization()
                            .getPath()
                            .resolve(EncryptionKeyFiles.SUBDIRECTORY)));
          }
          Path directory = proposer.organization().getPath();
          if (isAdminRotated) {
            entry
                .clearAdminKeys()
                .addAdminKeys(
                    rotation.prepareAdminKey(
                        pkcs11.findTokenForSuccessor(
                            directory.resolve(OrganizationDirectory.ADMIN_KEY_FILE))));
          }
          if (isRecoveryRotated) {
            entry.setRecoveryKey(
                rotation.prepareRecoveryKey(
                    pkcs11.findTokenForSuccessor(
                        directory.resolve(OrganizationDirectory.RECOVERY_KEY_FILE))));
          }
          if (isRootRotated) {
            Path authorityFile = directory.resolve(OrganizationDirectory.AUTHORITY_FILE);
            if (!Files.exists(authorityFile)) {
              options.printProgress(
                  "warning: %s is absent, so the old root cannot sign the new one, and a node that misses this update will refuse your certificates. Unless that key is lost, put it back and propose again"
                      .formatted(authorityFile));
            }
            entry.addTlsRoots(rotation.prepareTlsRoot());
          }
        });
  }

  @Command(
      name = "retire-tls-roots",
      description = "Removes all of an organization's TLS roots but the newest.")
  void retireTlsRoots(@Parameters(paramLabel = "ORG") String name, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange(
        (draft, _) -> {
          Organization.Builder entry = draft.getOrganization(name);
          List<ByteString> newest = entry.getTlsRootsList().reversed().stream().limit(1).toList();
          entry.clearTlsRoots().addAllTlsRoots(newest);
        });
  }

  @Command(name = "revoke-certificate", description = "Refuses all connections with one TLS key.")
  void revokeCertificate(
      @Parameters(paramLabel = "FILE", description = "A copy of the tls.pem to revoke.") Path file,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    TlsCredential credential = TlsCredential.read(file);
    options.proposeChange((draft, _) -> draft.revokeCredential(credential));
  }

  @Command(
      name = "replace-keys",
      description =
          "Replaces all keys of an organization that has lost them, and adds the bundle's nodes.")
  void replaceKeys(
      @Parameters(
              paramLabel = "BUNDLE",
              description = "Its file from a new 'member init' with the same name.")
          Path bundleFile,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    MemberBundle bundle = MemberBundle.read(bundleFile);
    options.proposeChange(
        (draft, _) -> {
          draft.replaceKeys(bundle);
          bundle.nodes().forEach(node -> draft.addNode(bundle.name(), node));
        });
  }

  @Command(name = "limits", description = "Sets limits, such as max_block_transactions.")
  void setLimits(
      @Parameters(paramLabel = "NAME=VALUE", arity = "1..*") Map<String, String> limits,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> limits.forEach(draft::setLimit));
  }

  @Command(name = "commodity", description = "Adds a commodity, or changes or retires one.")
  void putCommodity(
      @Parameters(paramLabel = "NAME", description = "In lower case, such as sunflowers.")
          String name,
      @Option(
              names = "--pounds-per-bushel",
              paramLabel = "N",
              description = "Required for a new commodity. It can never change.")
          @Nullable Integer poundsPerBushel,
      @Option(
              names = "--base-moisture",
              paramLabel = "PERCENT",
              description = "Required for a new commodity: the default above which lots shrink.")
          @Nullable BigDecimal baseMoisturePercent,
      @Option(
              names = "--retired",
              description =
                  "Refuse new receipts and credits for it. A proposal without this option lifts that.")
          boolean isRetired,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange(
        (draft, _) -> draft.putCommodity(name, poundsPerBushel, baseMoisturePercent, isRetired));
  }

  @Command(name = "governance-policy", description = "Sets who must approve later updates.")
  void setGovernancePolicy(
      @Parameters(paramLabel = "POLICY") String policy, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> draft.setGovernancePolicy(policy));
  }

  @Command(
      name = "contract",
      description = "Approves a JAR as a new contract or an upgrade. Runs its code in a sandbox.")
  void approveContract(@Parameters(paramLabel = "JAR") Path jarFile, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    Hash codeHash = ContractStore.checkJar(jarFile);
    ContractDescriptor descriptor = ContractProcess.describeJar(jarFile);
    options.proposeChange((draft, _) -> draft.putContract(descriptor, codeHash.toByteString()));
  }

  @Command(
      name = "contract-policy",
      description = "Sets who must endorse a contract's transactions.")
  void setContractPolicy(
      @Parameters(index = "0", paramLabel = "CONTRACT") String name,
      @Parameters(index = "1", paramLabel = "POLICY") String policy,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange((draft, _) -> draft.setContractPolicy(name, policy));
  }

  @Command(
      name = "upgrade",
      description =
          "Activates the next stage of this release: its validation rules, or else its bundled contracts.")
  void upgradeNetwork(@Mixin LeaveBehindOption nodes, @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange(
        nodes.getNames(), (draft, _) -> ReleaseUpgrade.applyNextStage(draft, nodes.getNames()));
  }

  @Command(
      name = "rules-version",
      description = "Activates a version of the validation rules. A node that lacks it halts.")
  void setRulesVersion(
      @Parameters(paramLabel = "N") int version,
      @Mixin LeaveBehindOption nodes,
      @Mixin ProposalOptions options)
      throws IOException, InterruptedException {
    options.proposeChange(
        nodes.getNames(), (draft, _) -> draft.getBuilder().setRulesVersion(version));
  }
}
