package org.wuhollow.deployment;

import static org.wuhollow.deployment.Commands.formatCommand;
import static org.wuhollow.deployment.Commands.runProgram;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.testsupport.InstalledPrograms;

/** Runs an image's entry point on its read-only file system, as a user that it does not know. */
final class UnpackedImage {
  private static final int USER_ID = 43_210;
  private static final int GROUP_ID = 54_321;

  /** Root can become that user. Another user only appears to be it, in a user namespace. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory;
  private final JsonNode process;

  UnpackedImage(String reference, Path directory) throws Exception {
    this.directory = directory;
    runProgram("umoci unpack --rootless --image %s %s", reference, directory);
    Files.setAttribute(directory, "unix:mode", 0755);
    // The other user may have no access to the checkout, where bin/test installs it.
    Files.copy(InstalledPrograms.requireProgram("bwrap"), directory.resolve("bwrap"));
    process =
        new ObjectMapper().readTree(directory.resolve("config.json").toFile()).path("process");
  }

  Path getFile(String path) {
    return directory.resolve("rootfs").resolve(path);
  }

  Path createVolume(Path path) throws IOException {
    shareWithGroup(Files.createDirectories(path), 02770);
    return path;
  }

  /** Does what a pod's {@code fsGroup} does. */
  void shareWithGroup(Path path, int mode) throws IOException {
    if (IS_ROOT) {
      Files.setAttribute(path, "unix:gid", GROUP_ID);
    }
    Files.setAttribute(path, "unix:mode", mode);
  }

  List<String> createCommand(List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          formatCommand("setpriv --reuid=%s --regid=%s --clear-groups", USER_ID, GROUP_ID));
    }
    command.addAll(
        formatCommand(
            "%s/bwrap --unshare-user --uid %s --gid %s --unshare-pid --as-pid-1 --clearenv"
                + " --ro-bind %s / --proc /proc --dev /dev --ro-bind /sys /sys"
                + " --ro-bind %s/hosts /etc/hosts --chdir %s",
            directory, USER_ID, GROUP_ID, getFile(""), directory, process.path("cwd").asText()));
    for (JsonNode variable : process.path("env")) {
      // umoci adds HOME; a runtime can omit it.
      if (!variable.asText().startsWith("HOME=")) {
        command.add("--setenv");
        command.addAll(List.of(variable.asText().split("=", 2)));
      }
    }
    command.addAll(options);
    command.add(process.at("/args/0").asText());
    command.addAll(arguments);
    return command;
  }

  /** Stands in for the cluster's DNS. */
  void resolveToLoopback(List<String> names) throws IOException {
    Files.writeString(
        directory.resolve("hosts"), "127.0.0.1 localhost " + String.join(" ", names) + "\n");
  }
}
