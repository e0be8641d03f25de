package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.governance.EncryptionKeys;
import org.wuhollow.governance.KeyRotation;
import org.wuhollow.governance.KubernetesExport;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.MemberBundle;
import org.wuhollow.governance.NetworkInstaller;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.UpdatesFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "member", description = "Manages one organization's keys and node directories.")
final class MemberCommand {
  private static final int MAX_VALIDITY_DAYS = 3650;

  @Command(
      name = "init",
      description = "Generates an organization's keys, and publishes its bundle.")
  void createMember(
      @Parameters(paramLabel = "NAME", description = "Name of the organization.") String name,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "M",
              description = "New directory for its private files.")
          Path path,
      @Mixin PublicDirectoryOption publicDirectory,
      @Option(
              names = "--roles",
              split = ",",
              required = true,
              paramLabel = "ROLE",
              description = "Its roles, such as trader, warehouse, shipper or bank.")
          List<String> roles,
      @Mixin NewNodeOptions nodeOptions,
      @Mixin Pkcs11Option pkcs11,
      @Mixin Output output)
      throws IOException {
    Path bundleFile =
        UsageException.callWithArguments(
            () ->
                Member.create(
                    path,
                    name,
                    roles,
                    nodeOptions.createRequests(),
                    publicDirectory.path,
                    pkcs11.findToken()));
    output.printResult(
        Map.of("bundle", bundleFile.toString()),
        "Wrote " + bundleFile + "; send it to the other members");
  }

  @Command(
      name = "join",
      description =
          "Installs a network from its public files, and creates the directories of the admitted nodes.")
  void joinNetwork(
      @Mixin ClientOptions clientOptions,
      @Mixin PublicDirectoryOption publicDirectory,
      @Option(
              names = "--network-id",
              paramLabel = "HASH",
              description = "Signs this genesis. For an organization that joins a running network.")
          @Nullable String networkId,
      @Mixin Output output)
      throws IOException {
    Member member = clientOptions.loadMember();
    List<String> effects =
        new NetworkInstaller(member)
            .joinNetwork(
                publicDirectory.path,
                networkId == null
                    ? null
                    : UsageException.parseArgument("--network-id", networkId, Hash::fromHex));
    printEffects(output, UpdatesFile.readConfiguration(member.organization().getPath()), effects);
  }

  @Command(
      name = "sync",
      description = "Fetches the configuration, and activates the nodes and keys that it admits.")
  void syncMember(@Mixin ClientOptions clientOptions, @Mixin Output output)
      throws IOException, InterruptedException {
    Member member = clientOptions.loadMember();
    NetworkConfiguration configuration = new KeyRotation(member).fetchConfiguration();
    printEffects(
        output, configuration, new NetworkInstaller(member).installConfiguration(configuration));
  }

  @Command(
      name = "export",
      description = "Writes the public files with which others find the network.")
  void exportNetwork(
      @Mixin ClientOptions clientOptions,
      @Mixin PublicDirectoryOption publicDirectory,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Member member = clientOptions.loadMember();
    NetworkConfiguration configuration = member.fetchConfiguration(0);
    new NetworkInstaller(member).exportNetwork(configuration, publicDirectory.path);
    printEffects(
        output, configuration, List.of("Wrote the public files to " + publicDirectory.path));
  }

  @Command(
      name = "renew",
      description =
          "Replaces the TLS certificates of the organization's clients and nodes. Needs no network and no restart.")
  void renewCertificates(
      @Mixin ClientOptions clientOptions,
      @Option(names = "--days", paramLabel = "N", description = "Validity (default: 730).")
          @Nullable Integer days,
      @Option(
              names = "--node",
              paramLabel = "N",
              description = "A further node directory, outside --dir. Repeatable.")
          @Nullable List<Path> nodePaths,
      @Mixin Output output)
      throws IOException {
    if (days != null && (days < 1 || days > MAX_VALIDITY_DAYS)) {
      throw new UsageException(
          String.format(
              Locale.ROOT, "--days is %d, but must be from 1 to %d", days, MAX_VALIDITY_DAYS));
    }
    Duration validity =
        days == null ? CertificateAuthority.DEFAULT_VALIDITY : Duration.ofDays(days);
    List<NodeDirectory> otherNodes =
        Objects.requireNonNullElse(nodePaths, List.<Path>of()).stream()
            .map(NodeDirectory::new)
            .toList();
    List<Path> files = clientOptions.loadMember().renewAllCertificates(otherNodes, validity);
    output.printResult(
        Map.of("renewed", files.stream().map(Path::toString).toList()),
        files.stream().map(file -> "Renewed " + file).collect(Collectors.joining("\n")));
  }

  @Command(
      name = "backup-keys",
      description =
          "Copies the private encryption keys, without which the organization's amounts are lost.")
  void backUpKeys(
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "B",
              description = "Directory of the backup. Keys that it already holds stay.")
          Path backup,
      @Mixin Output output)
      throws IOException {
    printKeyEffects(output, new EncryptionKeys(clientOptions.loadMember()).backUpKeys(backup));
  }

  @Command(
      name = "restore-keys",
      description =
          "Adds encryption keys to the organization's directory and to the peers in it. Needs no network and no restart.")
  void restoreKeys(
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--from",
              required = true,
              paramLabel = "B",
              description = "A key backup, or the directory of one of its peers.")
          Path backup,
      @Mixin Output output)
      throws IOException {
    printKeyEffects(output, new EncryptionKeys(clientOptions.loadMember()).restoreKeys(backup));
  }

  @Command(
      name = "wrap-keys",
      description =
          "Encrypts the private encryption keys for an auditor or a successor, who can then read all of the organization's amounts.")
  void wrapKeys(
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--for-bundle",
              required = true,
              paramLabel = "BUNDLE",
              description =
                  "The result of a 'member init' that the recipient has run for this file.")
          Path bundleFile,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "F",
              description = "The file to create.")
          Path file,
      @Mixin Output output)
      throws IOException, InterruptedException {
    Member member = clientOptions.loadMember();
    NetworkConfiguration configuration = member.fetchConfiguration(0);
    var keys = new EncryptionKeys(member);
    String effect =
        UsageException.callWithArguments(
            () -> keys.wrapKeysForBundle(configuration, MemberBundle.read(bundleFile), file));
    printKeyEffects(output, List.of(effect));
  }

  @Command(
      name = "unwrap-keys",
      description =
          "Decrypts the keys that another organization has wrapped for this one, for 'audit --keys' or 'restore-keys'. Needs no network.")
  void unwrapKeys(
      @Parameters(paramLabel = "FILE", description = "The result of 'wrap-keys'.") Path file,
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "B",
              description =
                  "Directory of the key backup to write. Keys that it already holds stay.")
          Path backup,
      @Mixin Output output)
      throws IOException {
    var keys = new EncryptionKeys(clientOptions.loadMember());
    printKeyEffects(output, UsageException.callWithArguments(() -> keys.unwrapKeys(file, backup)));
  }

  private static void printKeyEffects(Output output, List<String> effects) throws IOException {
    output.printResult(
        Map.of("effects", effects),
        effects.isEmpty() ? "All keys were already there" : String.join("\n", effects));
  }

  @Command(
      name = "kubernetes",
      description = "Writes the secrets and the values of the Helm chart for this member.")
  void exportForKubernetes(
      @Mixin ClientOptions clientOptions,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "O",
              description =
                  "Directory for secrets.json, which holds private keys, and values.yaml.")
          Path outputDirectory,
      @Option(
              names = "--with-admin-key",
              description = "Give the gateways the admin key, which tokens of admin need.")
          boolean hasAdminKey,
      @Mixin Output output)
      throws IOException {
    KubernetesExport.writeFiles(clientOptions.loadMember(), hasAdminKey, outputDirectory)
        .forEach(warning -> output.printProgress("warning: " + warning));
    String secrets = outputDirectory.resolve(KubernetesExport.SECRETS_FILE).toString();
    String values = outputDirectory.resolve(KubernetesExport.VALUES_FILE).toString();
    output.printResult(
        Map.of("secrets", secrets, "values", values), "Wrote " + secrets + " and " + values);
  }

  private static void printEffects(
      Output output, NetworkConfiguration configuration, List<String> effects) throws IOException {
    String networkId = configuration.getNetworkId().toHex();
    output.printResult(
        Map.of(
            "network_id",
            networkId,
            "configuration",
            configuration.getNumber(),
            "effects",
            effects),
        String.format(
                Locale.ROOT,
                "Network %s, configuration %d\n%s",
                networkId,
                configuration.getNumber(),
                String.join("\n", effects))
            .strip());
  }
}
