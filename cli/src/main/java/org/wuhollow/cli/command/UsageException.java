package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.node.FailureText;

/** An error in the command line that a command finds after Picocli has parsed it. */
public final class UsageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** A library call whose input comes from the command line. */
  public interface LibraryCall<T> {
    T call() throws IOException;
  }

  UsageException(String message) {
    super(message);
  }

  private UsageException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns the result of {@code call}. Its refusal of a value is a usage error. */
  public static <T> T callWithArguments(LibraryCall<T> call) throws IOException {
    try {
      return call.call();
    } catch (IllegalArgumentException | ConfigurationException e) {
      throw new UsageException(FailureText.describeFailure(e), e);
    } catch (IOException e) {
      // A value of --set is checked when the new node.yaml is read back.
      if (e.getCause() instanceof IllegalArgumentException) {
        throw new UsageException(FailureText.describeFailure(e), e);
      }
      throw e;
    }
  }

  /** Returns the result of {@code read}. A peer's {@code INVALID_REQUEST} is a usage error. */
  static <T> T readWithArguments(Supplier<T> read) {
    try {
      return read.get();
    } catch (LedgerException e) {
      throw e.getCode() == ErrorCode.INVALID_REQUEST
          ? new UsageException(FailureText.describeFailure(e), e)
          : e;
    }
  }

  /** Parses the {@code text} of the argument {@code name}; malformed text is a usage error. */
  static <T> T parseArgument(String name, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new UsageException(name + ": " + e.getMessage(), e);
    }
  }
}
