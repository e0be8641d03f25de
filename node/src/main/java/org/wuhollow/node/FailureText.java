package org.wuhollow.node;

import java.util.Objects;
import java.util.stream.Stream;

/** Describes a failure in one line for an operator. */
public final class FailureText {
  private static final int MAX_CAUSES = 16;

  private FailureText() {}

  /** Appends the root cause, since libraries often name a full disk only there. */
  public static String describeFailure(Throwable failure) {
    String text = getMessage(failure);
    String rootText = getMessage(listCauses(failure).toList().getLast());
    return text.contains(rootText) ? text : text + " (" + rootText + ")";
  }

  /** Returns {@code failure} and then its causes. */
  public static Stream<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES);
  }

  private static String getMessage(Throwable failure) {
    boolean isExplained = failure.getMessage() != null && failure instanceof Exception;
    return isExplained ? String.valueOf(failure.getMessage()) : failure.toString();
  }
}
