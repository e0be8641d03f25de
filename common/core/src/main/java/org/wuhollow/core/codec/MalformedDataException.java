package org.wuhollow.core.codec;

/** Input bytes violate their format or a limit. Never signals a local fault. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    // No stack trace: a block can hold thousands of malformed entries.
    super(message, null, false, false);
  }
}
