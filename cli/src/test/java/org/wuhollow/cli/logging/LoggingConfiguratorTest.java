package org.wuhollow.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.util.JmxRegister;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LoggingConfiguratorTest {
  @Test
  void repeatedJmxNameOfRaftLogsNoError() {
    assertThat(LoggerFactory.getLogger(JmxRegister.class).isErrorEnabled()).isFalse();
    assertThat(LoggerFactory.getLogger("org.apache.ratis.server").isErrorEnabled()).isTrue();
  }
}
