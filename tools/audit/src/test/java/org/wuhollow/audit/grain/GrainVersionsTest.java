package org.wuhollow.audit.grain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.FunctionDefinition;

class GrainVersionsTest {
  @Test
  void modelsEveryFunctionOfTheBundledContract() {
    assertThat(new GrainContract().getDescriptor().functions())
        .map(
            function ->
                FunctionDefinition.newBuilder()
                    .setName(function.name())
                    .setIsQuery(function.isQuery())
                    .build())
        .allMatch(GrainVersions::isModeled);
  }
}
