package org.wuhollow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.storage.LocalFileSystem;

class ReadOnlyConfigurationTest {
  private Path configuration;
  private Path state;

  @BeforeEach
  void generateNetwork(@TempDir Path directory) throws IOException {
    var specification = new NetworkSpecification().setOrganizationCount(1).setOrdererCount(1);
    configuration =
        NetworkGenerator.generate(directory.resolve("cluster"), specification)
            .getNode("trader1-peer1")
            .path();
    state = directory.resolve("state");
  }

  @Test
  void nodeWritesNothingToItsConfiguration() throws IOException {
    List<String> names = LocalFileSystem.INSTANCE.listNames(configuration);

    ConfigurationLinks.linkEntries(configuration, state);
    ConfigurationLinks.linkEntries(configuration, state);
    try (NodeContext context = NodeContext.open(new NodeDirectory(state))) {
      assertThat(context.getDataDirectory().toRealPath()).startsWith(state);
    }

    assertThat(LocalFileSystem.INSTANCE.listNames(configuration)).isEqualTo(names);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.pid", "member.lock", "logs", "aot-cache"})
  void entryThatProgramsWriteIsNotLinked(String name) throws IOException {
    Files.createDirectories(configuration.resolve(name));

    ConfigurationLinks.linkEntries(configuration, state);

    assertThat(state.resolve(name)).doesNotExist();
  }

  @Test
  void linkOfRemovedEntryIsDeleted() throws IOException {
    Path contracts = Files.createDirectory(configuration.resolve("contracts"));
    ConfigurationLinks.linkEntries(configuration, state);
    assertThat(state.resolve("contracts")).isSymbolicLink();

    Files.delete(contracts);
    ConfigurationLinks.linkEntries(configuration, state);

    assertThat(Files.exists(state.resolve("contracts"), LinkOption.NOFOLLOW_LINKS)).isFalse();
  }

  @Test
  void existingFileIsNotReplaced() throws IOException {
    Path file = Files.writeString(Files.createDirectory(state).resolve("node.yaml"), "own");

    assertThatThrownBy(() -> ConfigurationLinks.linkEntries(configuration, state))
        .hasMessageContaining("node.yaml exists and is not a link");
    assertThat(file).hasContent("own");
  }

  @Test
  void ledgerDataInTheConfigurationIsRefused() throws IOException {
    Files.createDirectories(configuration.resolve("data/blocks"));

    assertThatThrownBy(() -> ConfigurationLinks.linkEntries(configuration, state))
        .hasMessageContaining("holds ledger data");
  }

  @Test
  void variablesOverrideTheFile() throws IOException {
    NodeSettings settings =
        new NodeDirectory(
                configuration,
                Map.of(
                    "WUHOLLOW_LISTEN_PORT", "7000",
                    "WUHOLLOW_MONITORING_HOST", "::",
                    "WUHOLLOW_HISTORY", "never",
                    "WUHOLLOW_NAME", ""))
            .loadSettings();

    assertThat(settings.listenPort()).isEqualTo(7000);
    assertThat(settings.monitoringHost()).isEqualTo("::");
    assertThat(settings.history()).isEqualTo(HistoryMode.NEVER);
    assertThat(settings.name()).isEqualTo("trader1-peer1");
  }

  @ParameterizedTest
  @CsvSource({
    "WUHOLLOW_LISTEN_PORT, 70000, must be from 1 to 65535",
    "WUHOLLOW_MEMORY_BUDGET_MIB, 4Gi, must be an integer",
    "WUHOLLOW_MEMORY_BUDGET_MIB, 1.5, must be an integer",
    "WUHOLLOW_MEMORY_BUDGET_MIB, null, must be an integer",
    "WUHOLLOW_HISTORY, 1, must be one of",
    "WUHOLLOW_HISTORY, sometimes, must be one of"
  })
  void malformedVariableIsNamed(String name, String value, String expectedText) {
    assertThatThrownBy(() -> new NodeDirectory(configuration, Map.of(name, value)).loadSettings())
        .hasMessageContaining(name + "=" + value)
        .hasMessageContaining(expectedText);
  }
}
