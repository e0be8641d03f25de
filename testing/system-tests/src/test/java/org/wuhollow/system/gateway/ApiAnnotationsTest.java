package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.report.Report;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.peer.contract.IdentityContract;

class ApiAnnotationsTest {
  @Test
  void annotationsMatchTheBundledContracts() throws IOException {
    for (Contract contract : List.of(new IdentityContract(), new GrainContract())) {
      JsonNode annotations =
          new YAMLMapper()
              .readTree(
                  getClass()
                      .getResource(
                          "/META-INF/wuhollow/api/" + contract.getDescriptor().name() + ".yaml"));
      List<ContractFunction> functions = contract.getDescriptor().functions();
      assertThat(annotations.path("functions").propertyStream().map(Map.Entry::getKey))
          .containsExactlyInAnyOrderElementsOf(
              functions.stream().map(ContractFunction::name).toList());
      for (ContractFunction function : functions) {
        assertThat(listNames(annotations.path("functions").path(function.name())))
            .isSubsetOf(function.parameterNames());
      }
      assertThat(annotations.path("reports")).hasSameSizeAs(contract.getReports());
      for (Report report : contract.getReports()) {
        assertThat(listNames(annotations.path("reports").path(report.name())))
            .containsExactlyInAnyOrderElementsOf(report.parameterNames());
      }
    }
  }

  private static List<String> listNames(JsonNode annotation) {
    return Stream.of("required", "optional")
        .flatMap(kind -> annotation.path(kind).valueStream())
        .map(JsonNode::asText)
        .toList();
  }
}
