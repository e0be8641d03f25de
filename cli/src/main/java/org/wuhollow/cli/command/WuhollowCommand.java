package org.wuhollow.cli.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.node.FailureText;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of the command tree, and the translation of exceptions into messages. */
@Command(
    name = "wuhollow",
    description = "Runs and uses a Wuhollow Ledger network.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = WuhollowCommand.VersionProvider.class,
    usageHelpAutoWidth = true)
public final class WuhollowCommand {
  /** The JVM substitutes it for the bytes of an argument that it cannot decode. */
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          PeerCommand.class,
          OrdererCommand.class,
          InvokeCommand.class,
          InvokeAllCommand.class,
          CancelCommand.class,
          QueryCommand.class,
          ReportCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          StatusCommand.class,
          EventsCommand.class,
          StateCommand.class,
          ReplicateCommand.class,
          ProofCommand.class,
          IdentityCommand.class,
          ApprovalCommand.class,
          GatewayCommand.class,
          TokenCommand.class,
          MemberCommand.class,
          GenesisCommand.class,
          ConfigCommand.class,
          DoctorCommand.class,
          ContractCommand.class,
          VouchCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          FetchSnapshotCommand.class,
          BenchCommand.class,
          AuditCommand.class);

  private WuhollowCommand() {}

  /** Runs one command line and returns its exit code. */
  public static int execute(PrintWriter output, PrintWriter error, String... arguments) {
    return execute(new EnvironmentOptions(System.getenv()), output, error, arguments);
  }

  static int execute(
      EnvironmentOptions environment, PrintWriter output, PrintWriter error, String... arguments) {
    for (String argument : arguments) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        error.println(
            "error: argument '%s' is not valid %s text; pass UTF-8 and set LC_ALL=C.UTF-8"
                .formatted(argument, System.getProperty("native.encoding")));
        return ExitCodes.INVALID_REQUEST;
      }
    }
    var commandLine = new CommandLine(new WuhollowCommand());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    CommandLine.IParameterExceptionHandler usageHandler =
        commandLine.getParameterExceptionHandler();
    return commandLine
        .setDefaultValueProvider(environment)
        .setParameterExceptionHandler(
            (failure, line) ->
                usageHandler.handleParseException(environment.addVariableName(failure), line))
        .setOut(output)
        .setErr(error)
        // An argument that starts with '@' is the user's text, not a file to read.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(parseResult -> runCommand(parseResult, environment))
        .setExecutionExceptionHandler(
            (exception, command, _) -> {
              int exitCode = reportFailure(exception, error);
              return command.getCommand() instanceof OutcomeCommand outcomeCommand
                  ? outcomeCommand.getErrorExitCode(exception, exitCode)
                  : exitCode;
            })
        .execute(arguments);
  }

  private static int runCommand(
      CommandLine.ParseResult parseResult, EnvironmentOptions environment) {
    CommandLine command = parseResult.asCommandLineList().getLast();
    try {
      if (!command.isUsageHelpRequested()) {
        environment.checkVariables(command.getCommandSpec());
      }
      int exitCode = new CommandLine.RunLast().execute(parseResult);
      if (exitCode != ExitCodes.UNSETTLED) {
        Output.checkWritten(command.getOut());
      }
      return exitCode;
    } catch (UncheckedIOException | UsageException | Error e) {
      // An uncaught Error would exit with 1, which states an outcome.
      throw new CommandLine.ExecutionException(command, e.toString(), e);
    }
  }

  /** Picocli needs about 0.5 s to build the whole tree, so only a named subcommand is built. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> matches =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .limit(1)
            .toList();
    if (!matches.isEmpty()) {
      return matches;
    }
    Stream<Class<?>> extensions =
        ServiceLoader.load(ExtensionCommand.class).stream().map(ServiceLoader.Provider::type);
    return Stream.concat(SUBCOMMANDS.stream(), extensions).toList();
  }

  public static int reportFailure(Exception exception, PrintWriter error) {
    Throwable failure = exception;
    while (isWrapper(failure) && failure.getCause() != null) {
      failure = failure.getCause();
    }
    error.println("error: " + ControlCharacters.escapeLines(describeFailure(failure)));
    boolean isExpected =
        failure instanceof IOException
            || failure instanceof IllegalArgumentException
            || failure instanceof ConfigurationException
            || failure instanceof UnsupportedVersionException
            || failure instanceof MalformedDataException
            || failure instanceof SignerException
            || failure instanceof LedgerException;
    if (!isExpected) {
      exception.printStackTrace(error);
    }
    return failure instanceof UsageException ? ExitCodes.INVALID_REQUEST : ExitCodes.FAILURE;
  }

  private static boolean isWrapper(Throwable failure) {
    return failure instanceof ExecutionException
        || failure instanceof CompletionException
        || failure instanceof UncheckedIOException;
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> "no permission to access " + e.getFile();
      case FileAlreadyExistsException e -> e.getFile() + " already exists";
      case CharacterCodingException _ -> "an input file is not UTF-8 text; save it as UTF-8";
      default -> FailureText.describeFailure(failure);
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = WuhollowCommand.class.getPackage().getImplementationVersion();
      return new String[] {"wuhollow " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
