package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.protocol.ContractDefinition;

class OpenApiDocumentTest {
  @Test
  void contractWithoutAnnotationsGetsTypedOperations() {
    ContractDefinition.Builder contract = ContractDefinition.newBuilder().setName("notes");
    contract.addFunctionsBuilder().setName("add_note").addParameterNames("text");
    contract.addFunctionsBuilder().setName("get_note").addParameterNames("id").setIsQuery(true);
    JsonNode paths = OpenApiDocument.buildDocument(List.of(contract.build())).path("paths");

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
        OpenApiDocument.buildDocument(List.of())
            .at("/components/schemas/Problem/properties/code/enum");
    assertThat(codes)
        .extracting(JsonNode::asText)
        .containsExactlyElementsOf(
            Stream.of(ProblemCode.values()).map(Json::formatConstant).toList());
  }
}
