package org.wuhollow.peer.run;

import org.wuhollow.storage.DamagedFileException;

/** A part of a run is damaged or unreadable. */
final class DamagedRunException extends DamagedFileException {
  private static final long serialVersionUID = 1L;

  DamagedRunException(PageFile file, String reason) {
    super(file.getPath(), reason);
  }
}
