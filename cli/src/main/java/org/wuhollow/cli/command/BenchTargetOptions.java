package org.wuhollow.cli.command;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.monitor.PeerEndpoint;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Option;

/** The options that select the organizations of one load process, and the peers it samples. */
final class BenchTargetOptions {
  private static final Pattern PARTITION = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Cluster directory, or one organization's directory. Required.")
  private @Nullable Path path;

  @Option(
      names = "--as",
      paramLabel = "ORG",
      split = ",",
      description = "Organizations to act for (default: all that D holds).")
  private List<String> organizationNames = new ArrayList<>();

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      description = "Act for every N-th organization from index I, which is 0 to N-1.")
  private @Nullable String partition;

  @Option(
      names = "--metrics-url",
      paramLabel = "URL",
      split = ",",
      description = "Peers' metrics (default: those of the organizations' node directories in D).")
  private List<URI> metricsUrls = new ArrayList<>();

  List<Path> listOrganizationDirectories() throws IOException {
    return loadOrganizations().stream().map(OrganizationDirectory::getPath).toList();
  }

  List<PeerEndpoint> listPeers() throws IOException, InterruptedException {
    if (!metricsUrls.isEmpty() || isOrganizationDirectory()) {
      return metricsUrls.stream().map(BenchTargetOptions::createEndpoint).toList();
    }
    List<String> names = loadOrganizations().stream().map(OrganizationDirectory::getName).toList();
    return new LocalCluster(new ClusterDirectory(getPath()))
        .fetchStatus().stream()
            .filter(node -> node.role() == NodeRole.PEER && names.contains(node.organization()))
            .map(node -> new PeerEndpoint(node.name(), URI.create(node.metricsUrl())))
            .toList();
  }

  private static PeerEndpoint createEndpoint(URI url) {
    if (!"http".equals(url.getScheme()) || url.getHost() == null) {
      throw new UsageException(
          "--metrics-url is " + url + "; it must have the form http://HOST:PORT/metrics");
    }
    return new PeerEndpoint(url.getAuthority(), url);
  }

  private List<OrganizationDirectory> loadOrganizations() throws IOException {
    if (isOrganizationDirectory()) {
      var organization = OrganizationDirectory.load(getPath());
      if (partition != null
          || !organizationNames.stream().allMatch(organization.getName()::equals)) {
        throw new UsageException(
            getPath() + " holds only " + organization.getName() + "; omit --as and --partition");
      }
      return List.of(organization);
    }
    var cluster = new ClusterDirectory(getPath());
    List<OrganizationDirectory> organizations = new ArrayList<>();
    for (String name : selectNames(cluster)) {
      organizations.add(ClientOptions.loadOrganization(cluster, name));
    }
    return organizations;
  }

  private List<String> selectNames(ClusterDirectory cluster) throws IOException {
    if (partition == null) {
      return organizationNames.isEmpty() ? cluster.listOrganizationNames() : organizationNames;
    }
    Matcher matcher = PARTITION.matcher(partition);
    if (!organizationNames.isEmpty()
        || !matcher.matches()
        || Integer.parseInt(matcher.group(1)) >= Integer.parseInt(matcher.group(2))) {
      throw new UsageException(
          "--partition is "
              + partition
              + "; it must be I/N with I from 0 to N-1, and without --as");
    }
    int stride = Integer.parseInt(matcher.group(2));
    List<Organization> members = cluster.loadGenesisConfiguration().getOrganizations();
    return IntStream.iterate(
            Integer.parseInt(matcher.group(1)), i -> i < members.size(), i -> i + stride)
        .mapToObj(i -> members.get(i).getName())
        .toList();
  }

  private boolean isOrganizationDirectory() {
    return Files.isDirectory(getPath().resolve("keys"));
  }

  private Path getPath() {
    if (path == null) {
      throw new UsageException("--dir is required; see wuhollow bench --help");
    }
    return path;
  }
}
