package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class ReleaseTest {
  @Test
  void nameIsTheVersionOfTheBuild() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + Release.CURRENT.name() + "</version>");
  }
}
