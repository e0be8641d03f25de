package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.ConfigurationValidator;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.YamlDocuments;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.UpdatesFile;

/**
 * Builds a genesis from a directory of public files. The result depends only on their contents, so
 * every founder builds it and none has to trust another's copy.
 */
public final class GenesisAssembler {
  private static final String SETTINGS_FILE = "network.yaml";

  private record Settings(
      @Nullable String name,
      @Nullable String ordering,
      @Nullable String governancePolicy,
      @Nullable Map<String, String> limits,
      @Nullable Map<String, String> contractPolicies,
      @Nullable Map<String, CommoditySettings> commodities) {}

  private record CommoditySettings(
      @Nullable Integer poundsPerBushel, @Nullable BigDecimal baseMoisture) {}

  private final Path directory;
  private final List<ContractDefinition> contracts;

  public GenesisAssembler(Path publicDirectory, List<ContractDefinition> contracts) {
    this.directory = publicDirectory;
    this.contracts = contracts;
  }

  static Path getApprovalFile(Path publicDirectory, String organizationName) {
    return publicDirectory.resolve("genesis." + organizationName + ".approval");
  }

  /** Writes {@code genesis.bin}, and {@code initial-state.bin} if there are opening calls. */
  public NetworkConfiguration assembleGenesis() throws IOException {
    if (Files.exists(directory.resolve(UpdatesFile.FILE_NAME))) {
      throw new IOException(
          directory
              + " holds the files of a running network; use 'wuhollow member join --network-id'");
    }
    Settings settings = readSettings();
    if (settings.name() == null || settings.ordering() == null) {
      throw new IOException(
          directory.resolve(SETTINGS_FILE) + " must set name, and ordering to raft or bft");
    }
    var draft =
        new ConfigurationDraft(
            ConfigurationDefaults.createBuilder(settings.ordering())
                .addAllContracts(contracts)
                .setNextOrganizationId(1)
                .setNextNodeId(1)
                .build());
    readBundles().forEach(draft::addOrganization);
    if (settings.governancePolicy() != null) {
      draft.setGovernancePolicy(settings.governancePolicy());
    }
    Objects.requireNonNullElse(settings.limits(), Map.<String, String>of())
        .forEach(draft::setLimit);
    Objects.requireNonNullElse(settings.contractPolicies(), Map.<String, String>of())
        .forEach(draft::setContractPolicy);
    Objects.requireNonNullElse(settings.commodities(), Map.<String, CommoditySettings>of())
        .forEach(
            (name, values) -> {
              var given = Objects.requireNonNullElse(values, new CommoditySettings(null, null));
              draft.putCommodity(name, given.poundsPerBushel(), given.baseMoisture(), false);
            });
    ConfigurationDefaults.upgradeIdentityContract(draft.getBuilder());
    Configuration configuration = draft.build();
    ConfigurationValidator.validate(configuration);
    ByteString genesis =
        Genesis.newBuilder()
            .setFormatVersion(NetworkConfiguration.GENESIS_FORMAT_VERSION)
            .setNetworkName(Normalizer.normalize(settings.name(), Normalizer.Form.NFC))
            .setConfiguration(configuration)
            .setInitialStateHash(OpeningState.prepareStateFile(directory, configuration))
            .build()
            .toByteString();
    PublicFiles.writeFile(directory.resolve(GenesisFile.FILE_NAME), genesis.toByteArray());
    NetworkConfiguration network = NetworkConfiguration.fromGenesis(genesis);
    ValueChecks.checkNewValues(Configuration.getDefaultInstance(), network.getMessage());
    return network;
  }

  /** Assembles the genesis, and signs it if it describes {@code member} as its own bundle does. */
  public NetworkConfiguration signGenesis(Member member) throws IOException {
    if (member.hasJoined()) {
      throw new IOException(member.getPath() + " has already joined a network");
    }
    if (!readBundles().contains(member.loadBundle())) {
      throw new IOException(
          "the bundle of %s in %s is absent or differs from %s/member.json; publish that file again"
              .formatted(member.getName(), directory, member.getPath()));
    }
    NetworkConfiguration genesis = assembleGenesis();
    Approval approval =
        GenesisApprovals.createApproval(
            genesis.getNetworkId(),
            member.organization().getOrganizationId(genesis),
            member.organization().loadAdminKey());
    ApprovalFiles.writeApproval(member.getGenesisApprovalFile(), approval);
    ApprovalFiles.writeApproval(getApprovalFile(directory, member.getName()), approval);
    return genesis;
  }

  private Settings readSettings() throws IOException {
    Path file = directory.resolve(SETTINGS_FILE);
    try {
      return YamlDocuments.bindRecord(
          YamlDocuments.parseMapping(Files.readString(file), Set.of("name", "governance_policy")),
          Settings.class);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Sorts by name, so that the IDs depend on neither file names nor directory order. */
  private List<MemberBundle> readBundles() throws IOException {
    List<MemberBundle> bundles = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + MemberBundle.FILE_SUFFIX)) {
      for (Path file : files) {
        bundles.add(MemberBundle.read(file));
      }
    }
    bundles.sort(Comparator.comparing(MemberBundle::name));
    return bundles;
  }
}
