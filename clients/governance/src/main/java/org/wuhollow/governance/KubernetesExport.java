package org.wuhollow.governance;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.PemFiles;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.UpdatesFile;

/** Turns a member's directories into the secrets and values of the Helm chart. */
public final class KubernetesExport {
  public static final String SECRETS_FILE = "secrets.json";
  public static final String VALUES_FILE = "values.yaml";

  /** The API server's limit. */
  private static final long MAX_SECRET_BYTES = 1 << 20;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Member member;
  private final NetworkConfiguration configuration;
  private final ObjectNode values = JSON.createObjectNode();
  private final ArrayNode secrets = JSON.createArrayNode();
  private final List<String> warnings = new ArrayList<>();

  private KubernetesExport(Member member) throws IOException {
    this.member = member;
    this.configuration = UpdatesFile.readConfiguration(member.getPath());
  }

  /** Writes both files to {@code outputDirectory}, and returns warnings for the user. */
  public static List<String> writeFiles(Member member, boolean hasAdminKey, Path outputDirectory)
      throws IOException {
    var export = new KubernetesExport(member);
    for (NodeDirectory node : member.listAdmittedNodes()) {
      export.addNode(node);
    }
    export.addGateway(hasAdminKey);
    PemFiles.writePrivateFile(
        outputDirectory.resolve(SECRETS_FILE),
        JSON.writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(
                Map.of("apiVersion", "v1", "kind", "List", "items", export.secrets)));
    PublicFiles.writeFile(
        outputDirectory.resolve(VALUES_FILE), new YAMLMapper().writeValueAsBytes(export.values));
    return export.warnings;
  }

  private void addNode(NodeDirectory node) throws IOException {
    NodeSettings settings = node.loadSettings();
    NodeDefinition peer = configuration.findPeer(settings.nodeId());
    NodeDefinition definition = peer != null ? peer : configuration.findOrderer(settings.nodeId());
    if (definition == null || !definition.getName().equals(settings.name())) {
      warnings.add(settings.name() + " is omitted, because the configuration does not list it");
      return;
    }
    String name = formatName(settings.name());
    if (name.equals("gateway") || values.path("nodes").has(name)) {
      throw new IOException(
          "the Kubernetes name '%s' of node %s is not unique".formatted(name, settings.name()));
    }
    SortedMap<String, Path> files =
        listFiles(node.path(), "node.yaml", GenesisFile.FILE_NAME, UpdatesFile.FILE_NAME, "keys");
    Path initialState = node.getInitialStateFile();
    if (Files.exists(initialState)) {
      if (sumSizes(files.values()) + Files.size(initialState) <= MAX_SECRET_BYTES) {
        files.put(NodeDirectory.INITIAL_STATE_FILE_NAME, initialState);
      } else {
        warnings.add(
            "%s exceeds a secret's 1 MiB; copy it to the volume of %s, unless a running peer has it"
                .formatted(initialState, name));
      }
    }
    values
        .withObjectProperty("nodes")
        .putObject(name)
        .put("role", settings.role().toString())
        .put(
            "address", HostAndPort.fromParts(definition.getHost(), definition.getPort()).toString())
        .put("port", definition.getPort())
        .set("secret", addSecret("node-" + name, files));
  }

  /** The recovery key, the TLS root's key and the encryption keys are never part of it. */
  private void addGateway(boolean hasAdminKey) throws IOException {
    Path directory = member.getPath();
    SortedMap<String, Path> files =
        listFiles(
            directory,
            GenesisFile.FILE_NAME,
            UpdatesFile.FILE_NAME,
            OrganizationDirectory.CREDENTIAL_FILE,
            "identities");
    if (hasAdminKey) {
      String adminFile = OrganizationDirectory.ADMIN_KEY_FILE;
      files.put(adminFile, directory.resolve(adminFile));
    }
    ObjectNode secret = addSecret("gateway", files);
    secret.set(
        "tokensName", addSecret("tokens", listFiles(directory.resolve("tokens"), "")).get("name"));
    values.putObject("gateway").set("secret", secret);
  }

  /** Returns the secret's name, and the items that mount each of its files at its path. */
  private ObjectNode addSecret(String suffix, SortedMap<String, Path> files) throws IOException {
    String name = "wuhollow-" + formatName(member.getName()) + "-" + suffix;
    SortedMap<String, byte[]> contents = new TreeMap<>();
    for (Map.Entry<String, Path> file : files.entrySet()) {
      contents.put(file.getKey(), Files.readAllBytes(file.getValue()));
    }
    byte[] updates = contents.get(UpdatesFile.FILE_NAME);
    if (updates != null && sumSizes(files.values()) > MAX_SECRET_BYTES) {
      contents.put(UpdatesFile.FILE_NAME, UpdatesFile.compressContent(updates));
    }
    if (contents.values().stream().mapToLong(bytes -> bytes.length).sum() > MAX_SECRET_BYTES) {
      throw new IOException("the files of the secret " + name + " exceed its limit of 1 MiB");
    }
    ObjectNode secret = secrets.addObject().put("apiVersion", "v1").put("kind", "Secret");
    secret.putObject("metadata").put("name", name);
    ObjectNode data = secret.putObject("data");
    ObjectNode reference = JSON.createObjectNode().put("name", name);
    ArrayNode items = reference.putArray("items");
    for (Map.Entry<String, byte[]> file : contents.entrySet()) {
      String key = formatKey(file.getKey());
      data.put(key, file.getValue());
      items.addObject().put("key", key).put("path", file.getKey());
    }
    return reference;
  }

  /** Returns the files at or below those of {@code names} that exist, by their relative paths. */
  private static SortedMap<String, Path> listFiles(Path directory, String... names)
      throws IOException {
    SortedMap<String, Path> files = new TreeMap<>();
    for (String name : names) {
      if (Files.exists(directory.resolve(name))) {
        try (Stream<Path> paths =
            Files.walk(directory.resolve(name), FileVisitOption.FOLLOW_LINKS)) {
          paths
              .filter(Files::isRegularFile)
              .forEach(file -> files.put(directory.relativize(file).toString(), file));
        }
      }
    }
    // Temporary files of a command that runs or was killed.
    files.values().removeIf(file -> String.valueOf(file.getFileName()).matches("\\..*\\.tmp"));
    return files;
  }

  private static long sumSizes(Collection<Path> files) throws IOException {
    long byteCount = 0;
    for (Path file : files) {
      byteCount += Files.size(file);
    }
    return byteCount;
  }

  private static String formatName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', '-').replaceFirst("-+$", "");
  }

  /** A key can hold neither '/' nor the '@' of an identity's name. Distinct paths stay distinct. */
  private static String formatKey(String path) {
    return path.replace("_", "_u").replace("@", "_a").replace("/", "__");
  }
}
