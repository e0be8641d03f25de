package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.protocol.ContractDefinition;

class OpenApiDocumentTest {
  private static final String ADD_NOTE =
      "/paths/~1v1~1contracts~1notes~1transactions~1add_note/post";

  @Test
  void contractWithoutAnnotationsGetsTypedOperations() {
    ContractDefinition.Builder contract = ContractDefinition.newBuilder().setName("notes");
    contract.addFunctionsBuilder().setName("add_note").addParameterNames("text");
    contract.addFunctionsBuilder().setName("get_note").addParameterNames("id").setIsQuery(true);
    JsonNode paths =
        new OpenApiDocument((_, _) -> "").buildDocument(List.of(contract.build())).path("paths");

    JsonNode post = paths.path("/v1/contracts/notes/transactions/add_note").path("post");
    assertThat(post.path("requestBody").findValue("properties").toString())
        .isEqualTo("{\"text\":{\"type\":\"string\"}}");
    assertThat(
            paths
                .path("/v1/contracts/notes/queries/get_note")
                .at("/get/parameters")
                .findValuesAsText("name"))
        .containsExactly("id");
  }

  @Test
  void documentListsEveryProblemCode() {
    JsonNode codes =
        new OpenApiDocument((_, _) -> "")
            .buildDocument(List.of())
            .at("/components/schemas/Problem/properties/code/enum");
    assertThat(codes)
        .extracting(JsonNode::asText)
        .containsExactlyElementsOf(
            Stream.of(ProblemCode.values()).map(Json::formatConstant).toList());
  }

  @Test
  void installedContractGetsTheAnnotationsOfItsJar() {
    JsonNode document =
        buildWithInstalledContract(() -> "functions: {add_note: {summary: Add a note}}");
    assertThat(document.at(ADD_NOTE + "/summary").asText()).isEqualTo("Add a note");
    assertThat(buildWithInstalledContract(() -> "").has("x-warnings")).isFalse();
  }

  @Test
  void unusableAnnotationsLeaveUntypedOperationsAndAWarning() {
    List<Supplier<String>> sources =
        List.of(
            () -> "functions: {",
            () -> "- item",
            () -> "schemas: {Problem: {type: string}}",
            () -> {
              throw new LedgerException(ErrorCode.UNAVAILABLE, "no peer answered");
            });
    for (Supplier<String> source : sources) {
      JsonNode document = buildWithInstalledContract(source);
      assertThat(document.at("/x-warnings/0").asText()).contains("contract notes");
      assertThat(document.at(ADD_NOTE + "/summary").asText()).isEqualTo("add_note");
      assertThat(document.at("/components/schemas/Problem/type").asText()).isEqualTo("object");
    }
  }

  @Test
  void noSchemaHasPropertiesBesideAllOf() {
    JsonNode document =
        buildWithInstalledContract(
            () -> "schemas: {Note: {allOf: [{}], properties: {text: {type: string}}}}");
    assertThat(document.findParents("allOf")).noneMatch(schema -> schema.has("properties"));
    assertThat(document.at("/components/schemas/Note/allOf/1/properties").has("text")).isTrue();
  }

  private static JsonNode buildWithInstalledContract(Supplier<String> annotations) {
    ContractDefinition.Builder contract =
        ContractDefinition.newBuilder()
            .setName("notes")
            .setCodeHash(ByteString.copyFrom(new byte[32]));
    contract.addFunctionsBuilder().setName("add_note");
    return new OpenApiDocument((_, _) -> annotations.get())
        .buildDocument(List.of(contract.build()));
  }
}
