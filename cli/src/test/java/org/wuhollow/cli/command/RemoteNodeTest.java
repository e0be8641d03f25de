package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

/** A node's directory has been copied to its host, and the commands get the original. */
class RemoteNodeTest {
  private static final String NAME = "orderer1";

  private static final class HeadService extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      responses.onNext(HeadResponse.newBuilder().setIsCurrent(true).build());
      responses.onCompleted();
    }
  }

  @Test
  void nodeThatRunsFromACopyIsNotDownAndIsNotStartedAgain(@TempDir Path path) throws IOException {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            path.resolve("member"),
            new NetworkSpecification().setOrganizationCount(2).setOrdererCount(1));
    Path original = cluster.getNode(NAME).path();
    Path copy = path.resolve("host");
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(original.relativize(file)));
      }
    }
    String option = "--dir=" + cluster.path();

    try (NodeContext node = NodeContext.open(new NodeDirectory(copy));
        var _ = node.startServer(List.of(new HeadService()))) {
      assertThat(runCommand("cluster", "status", option).lines())
          .filteredOn(line -> line.startsWith(NAME))
          .singleElement()
          .asString()
          .contains("runs from another directory")
          .doesNotContain("down");
      assertThat(runCommand("cluster", "start", option, NAME)).contains("[orderer1] already run");
      assertThat(runCommand("cluster", "up", option)).contains("[orderer1] already run");
    }
    assertThat(runCommand("cluster", "status", option)).doesNotContain("another directory");
  }

  private static String runCommand(String... arguments) {
    var output = new StringWriter();
    WuhollowCommand.execute(new PrintWriter(output), new PrintWriter(output), arguments);
    return output.toString();
  }
}
