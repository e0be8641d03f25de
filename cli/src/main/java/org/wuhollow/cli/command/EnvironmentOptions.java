package org.wuhollow.cli.command;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.cli.cluster.ProcessVariables;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.SettingVariables;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Takes options that the command line omits from the environment: all options of a server, and
 * those of other commands that select the directory and the caller.
 */
record EnvironmentOptions(Map<String, String> environment) implements IDefaultValueProvider {
  private static final Set<String> SHARED_OPTIONS =
      Set.of("--dir", "--config-dir", "--as", "--identity");
  private static final Set<String> LOG_LEVELS =
      Set.of("trace", "debug", "info", "warn", "error", "off");

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    String variable = findVariable(argument);
    String value = variable == null ? "" : environment.getOrDefault(variable, "");
    return value.isEmpty() ? null : value;
  }

  /** Returns {@code failure}, with the name of the variable if the invalid value came from one. */
  ParameterException addVariableName(ParameterException failure) {
    ArgSpec argument = failure.getArgSpec();
    String value = argument == null ? null : defaultValue(argument);
    return value != null && value.equals(failure.getValue())
        ? new ParameterException(
            failure.getCommandLine(), findVariable(argument) + ": " + failure.getMessage())
        : failure;
  }

  /** Refuses a variable that no server reads, since it is probably misspelled. */
  void checkVariables(CommandSpec command) {
    if (!isServer(command)) {
      return;
    }
    Set<String> names = new TreeSet<>(environment.keySet());
    names.removeIf(name -> !ProcessVariables.isSpecificToProgram(name));
    if (!names.isEmpty()) {
      Set<String> knownNames = listServerVariables();
      names.removeAll(knownNames);
      if (!names.isEmpty()) {
        throw new UsageException(
            "unknown environment variable %s; those of nodes and gateways are %s"
                .formatted(String.join(", ", names), String.join(", ", knownNames)));
      }
    }
    String level = environment.getOrDefault("WUHOLLOW_LOG_LEVEL", "");
    if (!level.isEmpty() && !LOG_LEVELS.contains(level.toLowerCase(Locale.ROOT))) {
      throw new UsageException(
          "WUHOLLOW_LOG_LEVEL is '%s', but must be one of %s"
              .formatted(level, new TreeSet<>(LOG_LEVELS)));
    }
  }

  /** Each server accepts the variables of the others, so that they can share one environment. */
  private static Set<String> listServerVariables() {
    Set<String> names = new TreeSet<>(NodeDirectory.listSettingVariables());
    SHARED_OPTIONS.forEach(option -> names.add(SettingVariables.formatName(option)));
    Stream.of(new PeerCommand(), new OrdererCommand(), new GatewayCommand())
        .flatMap(server -> CommandSpec.forAnnotatedObject(server).options().stream())
        .flatMap(option -> Stream.ofNullable(findVariable(option)))
        .forEach(names::add);
    return names;
  }

  private static @Nullable String findVariable(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)
        || option.hidden()
        || option.usageHelp()
        || option.versionHelp()) {
      return null;
    }
    return isServer(option.command()) || SHARED_OPTIONS.contains(option.longestName())
        ? SettingVariables.formatName(option.longestName())
        : null;
  }

  private static boolean isServer(CommandSpec command) {
    Object program = command.userObject();
    return program instanceof NodeCommand || program instanceof GatewayCommand;
  }
}
