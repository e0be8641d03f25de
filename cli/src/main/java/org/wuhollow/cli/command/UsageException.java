package org.wuhollow.cli.command;

import java.util.function.Function;
import org.wuhollow.core.codec.MalformedDataException;

/** An error in the command line that a command finds after Picocli has parsed it. */
final class UsageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  UsageException(String message) {
    super(message);
  }

  private UsageException(String message, Throwable cause) {
    super(message, cause);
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
