package org.wuhollow.consensus.node;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.orderer.runtime.OrdererEnvironment;

class FailedStartTest {
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<String> pluginCalls = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void failedPluginIsOnlyClosedAndItsFirstErrorIsReported(String plugin, @TempDir Path directory)
      throws IOException {
    var specification =
        new NetworkSpecification()
            .setOrganizationCount(4)
            .setOrdererCount(4)
            .setOrderingPlugin(plugin);
    NodeDirectory node = NetworkGenerator.generate(directory, specification).getNode("orderer1");
    var wiring = new OrdererNode.Wiring(this::wrapPlugins, identity(), identity(), identity());

    try (NodeContext context = NodeContext.open(node, Clock.systemUTC(), fatalErrors::add)) {
      assertThatThrownBy(() -> OrdererNode.start(context, wiring))
          .hasMessage("Cannot start epoch 0: start failed");
    }

    assertThat(pluginCalls).containsExactly("start", "closeAsync");
    assertThat(fatalErrors).isEmpty();
  }

  private OrdererEnvironment wrapPlugins(OrdererEnvironment original) {
    return new OrdererEnvironment(
        original.selfId(),
        original.genesisConfiguration(),
        original.settings(),
        original.consensusFactories().stream().<ConsensusFactory>map(FailingFactory::new).toList(),
        original.signer(),
        original.scheduler(),
        original.sender(),
        original.fileSystem(),
        original.dataDirectory(),
        original.random(),
        original.metrics());
  }

  /** Every call throws: {@code start} after the plugin has created its timers and threads. */
  private final class FailingFactory implements ConsensusFactory {
    private final ConsensusFactory delegate;

    FailingFactory(ConsensusFactory delegate) {
      this.delegate = delegate;
    }

    @Override
    public String getName() {
      return delegate.getName();
    }

    @Override
    public Consensus create(ConsensusContext context, ConsensusApplication application) {
      Consensus plugin = delegate.create(context, application);
      InvocationHandler handler =
          (_, method, _) -> {
            pluginCalls.add(method.getName());
            switch (method.getName()) {
              case "start" -> plugin.start();
              case "closeAsync" -> plugin.close();
              default -> {}
            }
            throw new IOException(method.getName() + " failed");
          };
      return (Consensus)
          Proxy.newProxyInstance(
              Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, handler);
    }
  }
}
