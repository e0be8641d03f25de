package org.wuhollow.peer.reference;

import org.wuhollow.storage.DamagedFileException;

/** A run cannot be used, so its span must be indexed again. */
final class DamagedRunException extends DamagedFileException {
  private static final long serialVersionUID = 1L;

  private final transient HeightSpan span;

  DamagedRunException(PageFile file, String reason) {
    super(file.getPath(), reason);
    span = file.getSpan();
  }

  HeightSpan getSpan() {
    return span;
  }
}
