package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.governance.Member;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select the organization for which a command acts. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ClientOptions {
  @Mixin private ConfigurationDirectoryOption configurationDirectory;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Cluster directory, or one organization's directory.")
  private Path path;

  @Option(
      names = "--as",
      paramLabel = "ORG",
      description = "Organization to act for. Required with a cluster directory.")
  private @Nullable String organizationName;

  OrganizationDirectory loadOrganization() throws IOException {
    configurationDirectory.linkInto(path);
    if (Files.isDirectory(path.resolve("keys"))) {
      OrganizationDirectory organization = OrganizationDirectory.load(path);
      if (organizationName != null && !organizationName.equals(organization.getName())) {
        throw new UsageException(
            "%s belongs to %s, not to %s"
                .formatted(path, organization.getName(), organizationName));
      }
      return organization;
    }
    return loadOrganization(new ClusterDirectory(path), organizationName);
  }

  /** Loads the organization that {@code --as} names; any other value is a usage error. */
  static OrganizationDirectory loadOrganization(
      ClusterDirectory cluster, @Nullable String organizationName) throws IOException {
    if (organizationName == null || !cluster.listOrganizationNames().contains(organizationName)) {
      throw new UsageException(
          "--as must name one of "
              + String.join(", ", cluster.listOrganizationNames())
              + (organizationName == null ? "" : ", not '" + organizationName + "'"));
    }
    return cluster.loadOrganization(organizationName);
  }

  Member loadMember() throws IOException {
    return new Member(loadOrganization(), new ClusterDirectory(path));
  }

  LedgerClient openClient() throws IOException {
    return LedgerClient.open(loadOrganization().getPath());
  }

  LedgerReader openReader(IdentityOption option) throws IOException {
    return LedgerReader.open(loadOrganization().getPath(), loadIdentity(option.identity));
  }

  ClientIdentity loadIdentity(String name) throws IOException {
    return UsageException.callWithArguments(() -> ClientIdentity.load(loadOrganization(), name));
  }
}
