package org.wuhollow.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.NodeDirectory;

/** What the exit codes and the output of commands tell a script. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommandOutcomeTest {
  private TestCluster cluster;
  private Path launcher;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orgs", "3").assertSuccess();
    launcher = installLauncher(directory.resolve("distribution"));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsNonAsciiArgumentsInThePosixLocale() throws Exception {
    runShell("LC_ALL=C invoke register_site site=south license=L location=$'S\\xc3\\xa3o Borja'")
        .assertSuccess();
    assertThat(cluster.queryGrain("bank1", "get_site warehouse=bank1 site=south").output())
        .contains("São Borja");
    runShell("LC_ALL=C invoke register_site site=west license=L location=$'S\\xe3o Borja'")
        .assertInvalidRequest("is not valid");
  }

  @Test
  void failsIfTheResultCannotBeWrittenWithoutDenyingACommit() throws Exception {
    runShell("wuhollow token create admin >/dev/full").assertFailure("standard output");
    runShell("wuhollow query grain list_sites warehouse=bank1 >/dev/full")
        .assertFailure("standard output");
    runShell("invoke open_account owner=trader1 account=full >/dev/full")
        .assertUnsettled("standard output", "Reference: ");
  }

  @Test
  void filesWithPlainAmountsArePrivate(@TempDir Path directory) throws Exception {
    NodeDirectory peer = cluster.getDirectory().getNode("bank1-peer1");
    var backup = new NodeDirectory(directory.resolve("backup"));
    Path export = directory.resolve("accounts.csv");
    CommandResult.runCommand(List.of("backup", "--dir=" + peer.path(), "--to=" + backup.path()))
        .assertSuccess();
    cluster.runCommand("export accounts --as bank1 --output", export.toString()).assertSuccess();

    assertThat(List.of(peer.getDataDirectory(), backup.getDataDirectory(), export))
        .map(path -> PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .containsExactly("rwx------", "rwx------", "rw-------");

    var groupMode = PosixFilePermissions.fromString("rw-r-----");
    Files.setPosixFilePermissions(export, groupMode);
    cluster.runCommand("export accounts --as bank1 --output", export.toString()).assertSuccess();
    assertThat(Files.getPosixFilePermissions(export)).isEqualTo(groupMode);
  }

  @Test
  void everySettlingCommandIsUnsettledWithoutItsOutputOrItsPeer() throws Exception {
    invokeGrain("open_account owner=trader1 account=decided", "decided").assertSuccess();
    cluster
        .runCommand("identity enroll clerk --roles bank --approval-above 0 --as bank1")
        .assertSuccess();
    List<String> commands = new ArrayList<>(List.of("status --reference decided"));
    for (String decision : List.of("approve", "decline")) {
      String id =
          cluster
              .invokeGrain(
                  "bank1",
                  "deposit_cash owner=trader1 account=decided amount=1",
                  "--identity",
                  "clerk")
              .parseJson()
              .path("approval_id")
              .asText();
      commands.add("approval " + decision + " " + id);
    }
    for (String command : commands) {
      runShell("wuhollow " + command + " >/dev/full").assertUnsettled("standard output");
      cluster.runCommand(command + " --as bank1").assertSuccess();
    }
    runShell("wuhollow identity enroll other --roles bank >/dev/full")
        .assertUnsettled("standard output");
    cluster
        .runCommand("approval approve --as bank1 " + "0".repeat(32))
        .assertInvalidRequest("request");

    cluster.runCommand("cluster stop bank1-peer1").assertSuccess();
    try {
      for (String command : commands) {
        assertThat(
                cluster
                    .runCommand(
                        command
                            + " --json --as bank1"
                            + (command.startsWith("approval") ? " --timeout-s 1" : ""))
                    .assertUnsettled("error")
                    .parseJson()
                    .path("message")
                    .asText())
            .isNotEmpty();
      }
    } finally {
      cluster.startCluster().assertSuccess();
    }
  }

  @Test
  void exitsWithOneForARejectionButNotForAFailedJvm() throws Exception {
    String deposit = "invoke deposit_cash owner=trader1 account=absent amount=1";
    runShell(deposit).assertFailure("rejected");
    for (String command :
        List.of(
            deposit,
            "wuhollow cancel --reference unused",
            "wuhollow import",
            "wuhollow approval approve 00",
            "wuhollow status --reference unused",
            "wuhollow identity revoke unused",
            "wuhollow config submit unused")) {
      runShell("WUHOLLOW_JAVA_OPTIONS=-XX:+NoSuchOption " + command)
          .assertUnsettled("NoSuchOption");
    }
  }

  @Test
  void reportsAGeneratedReferenceUnderWhichARepeatAppliesNothing() throws IOException {
    String call = "open_account owner=trader1 account=generated";
    CommandResult first = cluster.invokeGrain("bank1", call).assertSuccess();
    String reference = first.parseJson().path("reference").asText();
    assertThat(first.error()).contains(reference);
    assertThat(invokeGrain(call, reference).assertSuccess().output()).contains("already_committed");
    invokeGrain(call, "").assertInvalidRequest("empty");
  }

  @Test
  void cancelsOnlyAReferenceThatHasNotCommitted() {
    String call = "open_account owner=trader1 account=cancelled";
    String cancel = "cancel --as bank1 --timeout-s 120 --reference";
    cluster.runCommand(cancel, "first").assertSuccess();
    invokeGrain(call, "first").assertFailure("cancelled");
    invokeGrain(call, "second").assertSuccess();
    cluster.runCommand(cancel, "second").assertFailure("has committed");
    invokeGrain(call + "2", "second").assertInvalidRequest("reference");
  }

  @Test
  void repeatsARejectionAfterItsCauseHasEnded() {
    String deposit = "deposit_cash owner=trader1 account=late amount=1";
    invokeGrain(deposit, "early").assertFailure("rejected");
    invokeGrain("open_account owner=trader1 account=late", "opening").assertSuccess();
    invokeGrain(deposit, "early").assertFailure("rejected");
    assertThat(cluster.runCommand("status --as bank1 --reference early").assertSuccess().output())
        .startsWith("REJECTED");
  }

  /** The JVM prints its flags, and exits before the command starts. */
  @Test
  void onlyShortCommandsRunWithoutTheOptimizingCompiler() throws IOException, InterruptedException {
    String prefix = "WUHOLLOW_JAVA_OPTIONS='-XX:+PrintCommandLineFlags -version' wuhollow ";
    assertThat(runShell(prefix + "status >&2").error()).contains("TieredStopAtLevel=1");
    for (String command : List.of("events", "export", "import", "backup", "restore")) {
      assertThat(runShell(prefix + command + " >&2").error())
          .contains("UseSerialGC")
          .doesNotContain("TieredStopAtLevel");
    }
  }

  private CommandResult invokeGrain(String call, String reference) {
    return cluster.invokeGrain("bank1", call, "--reference", reference);
  }

  /** Lays out a distribution whose one JAR refers to the class path of the tests. */
  private static Path installLauncher(Path root) throws IOException {
    Files.createDirectories(root.resolve("lib"));
    try (Stream<Path> paths = Files.walk(Path.of("../../bin"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, root.resolve(Path.of("../..").relativize(path)));
      }
    }
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(root.resolve("lib/tests.jar")), manifest).close();
    // Keeps the launcher from writing a class archive in the background.
    Files.createDirectory(root.resolve("lib/classes.lock"));
    return root.resolve("bin/wuhollow");
  }

  private CommandResult runShell(String command) throws IOException, InterruptedException {
    String functions =
        "wuhollow() { '%s' \"$@\" --dir '%s' --as bank1; }; invoke() { wuhollow invoke --timeout-s 120 grain \"$@\"; }; "
            .formatted(launcher, cluster.getDirectory().path());
    var builder = new ProcessBuilder("bash", "-c", functions + command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), "", error);
  }
}
