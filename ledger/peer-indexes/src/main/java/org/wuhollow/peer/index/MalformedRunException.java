package org.wuhollow.peer.index;

/** A run is damaged, unreadable or cannot be decoded. Building the index again repairs it. */
final class MalformedRunException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MalformedRunException(String message) {
    super(message);
  }
}
