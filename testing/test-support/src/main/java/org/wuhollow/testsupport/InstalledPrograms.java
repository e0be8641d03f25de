package org.wuhollow.testsupport;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the programs that {@code bin/test} puts on the {@code PATH}. */
public final class InstalledPrograms {
  private InstalledPrograms() {}

  /** Skips the test if the program is missing, or fails it if all checks are required. */
  public static Path requireProgram(String name) {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, name))
            .filter(Files::isExecutable)
            .findFirst();
    requireCondition(program.isPresent(), name + " is not on the PATH; bin/test installs it");
    return program.orElseThrow();
  }

  /** Like {@link #requireProgram}, for another property of the machine. */
  public static void requireCondition(boolean isMet, String failureMessage) {
    assertTrue(isMet || System.getenv("WUHOLLOW_REQUIRE_ALL_CHECKS") == null, failureMessage);
    assumeTrue(isMet, failureMessage);
  }
}
