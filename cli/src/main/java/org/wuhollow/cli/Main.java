package org.wuhollow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import org.wuhollow.cli.command.WuhollowCommand;

public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    int exitCode =
        WuhollowCommand.execute(
            openStream(FileDescriptor.out), openStream(FileDescriptor.err), arguments);
    // bin/wuhollow sets the property to distinguish the command's exit code 1 from the JVM's own.
    System.exit(exitCode == 1 ? Integer.getInteger("wuhollow.failure_exit_code", 1) : exitCode);
  }

  /** Bypasses System.out, which would hide a write error from the writer. */
  private static PrintWriter openStream(FileDescriptor descriptor) {
    return new PrintWriter(new FileOutputStream(descriptor), true, UTF_8);
  }
}
