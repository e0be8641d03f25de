package org.wuhollow.governance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeRole;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.PublicFiles;

/**
 * The public file in which an organization describes itself. Keys are hexadecimal.
 *
 * @param encryptionKey empty in a bundle of format version 1
 * @param tlsRoot a DER certificate in Base64
 */
public record MemberBundle(
    int formatVersion,
    String name,
    List<String> roles,
    String adminKey,
    String recoveryKey,
    String encryptionKey,
    String tlsRoot,
    List<Node> nodes) {
  static final int FORMAT_VERSION = 2;
  static final String FILE_SUFFIX = ".member.json";

  /** A node that has no ID yet. */
  public record Node(
      String name, NodeRole role, String host, int port, String site, String signingKey) {
    NodeDefinition toDefinition(int nodeId, int organizationId) {
      return NodeDefinition.newBuilder()
          .setId(nodeId)
          .setName(name)
          .setOrganizationId(organizationId)
          .setHost(host)
          .setPort(port)
          .setSite(site)
          .setSigningKey(ByteString.fromHex(signingKey))
          .build();
    }
  }

  static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .setDefaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL));

  public static MemberBundle read(Path file) throws IOException {
    try {
      JsonNode document = JSON.readTree(Files.readAllBytes(file));
      int version = document.path("format_version").asInt();
      if (version == 1) {
        ((ObjectNode) document).put("encryption_key", "");
      } else if (version != FORMAT_VERSION) {
        throw new IOException(
            file + " is not a member bundle of format_version 1 or " + FORMAT_VERSION);
      }
      MemberBundle bundle = JSON.treeToValue(document, MemberBundle.class);
      // Decodes every key, so that the error names this file.
      var _ = bundle.toOrganization(0);
      bundle.nodes.forEach(node -> node.toDefinition(0, 0));
      return bundle;
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IOException(file + " is not a valid member bundle: " + e.getMessage(), e);
    }
  }

  void write(Path file) throws IOException {
    PublicFiles.writeFile(
        file,
        (JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n").getBytes(UTF_8));
  }

  Organization toOrganization(int id) {
    return Organization.newBuilder()
        .setId(id)
        .setName(name)
        .addAllRoles(roles)
        .addAdminKeys(ByteString.fromHex(adminKey))
        .setRecoveryKey(ByteString.fromHex(recoveryKey))
        .addAllEncryptionKeys(
            encryptionKey.isEmpty() ? List.of() : List.of(ByteString.fromHex(encryptionKey)))
        .addTlsRoots(ByteString.copyFrom(Base64.getDecoder().decode(tlsRoot)))
        .build();
  }

  static String formatKey(SigningKey key) {
    return HexFormat.of().formatHex(key.getVerifyingKey().getBytes().toByteArray());
  }
}
