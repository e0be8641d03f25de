package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageErrorTest {
  @TempDir private static Path root;

  @BeforeAll
  static void createNetwork() throws IOException {
    Files.writeString(root.resolve("hosts"), "127.0.0.1");
    Files.writeString(root.resolve("load.yaml"), "phases: [{duration_s: 1, rate: 1}]");
    assertThat(runCommandLine("cluster init --dir=ROOT/cluster --hosts=ROOT/hosts")).isZero();
  }

  @Test
  void usageErrorsExitWithTwo(@TempDir Path directory) {
    String option = "--dir=" + directory;

    assertThat(
            List.of(
                runCommand("status", option),
                runCommand("status", "xyz", option),
                runCommand("bench", option),
                runCommand("member", "renew", "--days=0", option),
                runCommand("token", "create", "admin", "--days=0", option)))
        .containsOnly(ExitCodes.INVALID_REQUEST);
  }

  /** Each command refuses its value before it connects to a node. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "member init 1st --roles=bank --dir=ROOT/member --public=ROOT/public",
        "member init birch --roles=bank --peer=1st=a:1 --dir=ROOT/member --public=ROOT/public",
        "member init birch --roles=bank --peer=p=a:1 --set=colour=red --dir=ROOT/member --public=ROOT/public",
        "cluster up --dir=ROOT/new --ordering=paxos",
        "cluster up --dir=ROOT/new --base-port=70000",
        "cluster up --dir=ROOT/new --block-timeout-ms=-1",
        "cluster up --dir=ROOT/new --keys=0",
        "demo --dir=ROOT/demo --ordering=paxos",
        "gateway CLIENT --port=70000",
        "gateway CLIENT --host=0.0.0.0",
        "query CLIENT grain list_sites --min-height=-1",
        "query CLIENT grain list_sites --timeout-s=0",
        "query CLIENT grain list_sites --identity=a/b",
        "report CLIENT grain holdings --height=-1",
        "report CLIENT grain holdings --limit=0",
        "report CLIENT grain holdings --cursor=!!",
        "status CLIENT --reference=",
        "events CLIENT --count=-1",
        "query --dir=ROOT/cluster --as=nobody grain list_sites",
        "cluster stop --dir=ROOT/cluster orderer9",
        "cluster start --dir=ROOT/cluster orderer9",
        "export CLIENT holdings --output=ROOT/out.csv --timeout-s=0",
        "export CLIENT holding --output=ROOT/out.csv",
        "identity enroll CLIENT a/b --roles=bank",
        "token create CLIENT a/b",
        "doctor --dir=ROOT/cluster --timeout-s=0",
        "bench --dir=ROOT/cluster --as=nobody --workload=ROOT/load.yaml",
        "bench CLIENT --workload=ROOT/load.yaml --rate-scale=0",
        "bench CLIENT --workload=ROOT/load.yaml --sdk-instances=0",
        "bench validate --dir=ROOT/cluster --scratch=ROOT/scratch --warmup=-1"
      })
  void valueThatALibraryRefusesExitsWithTwo(String commandLine) {
    assertThat(runCommandLine(commandLine)).isEqualTo(ExitCodes.INVALID_REQUEST);
  }

  @Test
  void malformedFileExitsWithOne() {
    assertThat(runCommandLine("cluster up --dir=ROOT/new --workload=ROOT/hosts"))
        .isEqualTo(ExitCodes.FAILURE);
  }

  private static int runCommandLine(String commandLine) {
    return runCommand(
        Stream.of(commandLine.replace("CLIENT", "--dir=ROOT/cluster --as=bank1").split(" ", -1))
            .map(argument -> argument.replace("ROOT", root.toString()))
            .toArray(String[]::new));
  }

  private static int runCommand(String... arguments) {
    var output = new PrintWriter(new StringWriter());
    return WuhollowCommand.execute(output, output, arguments);
  }
}
