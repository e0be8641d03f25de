package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/** The fixed operations of {@code openapi.yaml}, plus one for each function of each contract. */
final class OpenApiDocument {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenApiDocument.class);
  private static final ObjectMapper YAML = new YAMLMapper();

  private final InstalledAnnotations installedAnnotations;
  private long configurationNumber = -1;
  private Response response = Response.ofJson(Map.of());

  OpenApiDocument(BiFunction<ContractDefinition, Duration, String> annotationFetcher) {
    installedAnnotations = new InstalledAnnotations(annotationFetcher);
  }

  synchronized Response getResponse(NetworkConfiguration configuration) {
    if (configuration.getNumber() != configurationNumber || installedAnnotations.isRetryDue()) {
      response =
          Response.ofJson(
              buildDocument(
                  configuration.getContracts().stream()
                      .map(contract -> omitIgnoredSecrets(contract, configuration))
                      .toList()));
      configurationNumber = configuration.getNumber();
    }
    return response;
  }

  /** Under rules without secrets, the document must not promise that an argument is encrypted. */
  private static ContractDefinition omitIgnoredSecrets(
      ContractDefinition contract, NetworkConfiguration configuration) {
    ContractDefinition.Builder builder = contract.toBuilder();
    if (!configuration.hasFeature(RulesFeature.SECRETS)) {
      builder.getFunctionsBuilderList().forEach(FunctionDefinition.Builder::clearSecretParameters);
    }
    return builder.build();
  }

  ObjectNode buildDocument(List<ContractDefinition> contracts) {
    installedAnnotations.setContracts(contracts);
    ObjectNode document =
        loadResource(OpenApiDocument.class, "/org/wuhollow/gateway/api/openapi.yaml");
    for (ContractDefinition contract : contracts) {
      if (!contract.getCodeHash().isEmpty()) {
        continue;
      }
      ObjectNode annotations =
          loadResource(
              findAnnotationSource(contract),
              "/META-INF/wuhollow/api/" + contract.getName() + ".yaml");
      new ContractOperations(contract, annotations).addOperations(document);
    }
    for (ContractDefinition contract : contracts) {
      if (!contract.getCodeHash().isEmpty()) {
        document = addInstalledContract(document, contract);
      }
    }
    document.at("/components/schemas").forEach(OpenApiDocument::movePropertiesIntoAllOf);
    for (JsonNode path : document.path("paths")) {
      path.forEach(
          operation ->
              operation
                  .withObjectProperty("responses")
                  .putObject("default")
                  .put("$ref", "#/components/responses/Problem"));
    }
    return document;
  }

  /** One contract's faulty annotations must not disable the document, which the console needs. */
  private ObjectNode addInstalledContract(ObjectNode document, ContractDefinition contract) {
    try {
      JsonNode annotations = YAML.readTree(installedAnnotations.loadYaml(contract));
      ObjectNode extended = document.deepCopy();
      new ContractOperations(
              contract, annotations.isMissingNode() ? Json.createObject() : annotations)
          .addOperations(extended);
      return extended;
    } catch (IOException | RuntimeException e) {
      String warning =
          "The operations of contract "
              + contract.getName()
              + " lack their annotations: "
              + e.getMessage();
      LOGGER.warn("{}", warning);
      document.withArrayProperty("x-warnings").add(warning);
      new ContractOperations(contract, Json.createObject()).addOperations(document);
      return document;
    }
  }

  /** Both forms are equivalent, but openapi-generator loses the properties beside allOf. */
  private static void movePropertiesIntoAllOf(JsonNode node) {
    if (node instanceof ObjectNode schema
        && schema.get("allOf") instanceof ArrayNode parts
        && schema.has("properties")) {
      List<String> keywords = List.of("type", "required", "properties");
      parts.add(schema.deepCopy().retain(keywords));
      schema.remove(keywords);
    }
  }

  /** Returns a class whose loader has the annotations of the contract's version in force. */
  private static Class<?> findAnnotationSource(ContractDefinition definition) {
    for (Contract contract : ServiceLoader.load(Contract.class)) {
      if (contract.getDescriptor().name().equals(definition.getName())) {
        return ContractVersions.selectVersion(contract, definition.getVersion()).getClass();
      }
    }
    return OpenApiDocument.class;
  }

  /** Returns an empty object if the resource does not exist. */
  private static ObjectNode loadResource(Class<?> source, String name) {
    try (InputStream input = source.getResourceAsStream(name)) {
      return input == null ? Json.createObject() : YAML.readValue(input, ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + name, e);
    }
  }
}
