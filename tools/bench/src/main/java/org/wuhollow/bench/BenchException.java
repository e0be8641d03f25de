package org.wuhollow.bench;

/** Input that the benchmark cannot use. The message names the cause and the fix. */
public final class BenchException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public BenchException(String message) {
    super(message);
  }

  public BenchException(String message, Throwable cause) {
    super(message, cause);
  }
}
