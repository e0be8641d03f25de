package org.wuhollow.system;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a main class in another JVM, with the class path of the tests. */
public final class JavaProcesses {
  private JavaProcesses() {}

  /** {@code arguments} are JVM options, then the main class, then its arguments. */
  public static List<String> createCommand(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return command;
  }
}
