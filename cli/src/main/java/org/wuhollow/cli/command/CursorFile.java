package org.wuhollow.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.transport.PublicFiles;

/**
 * Stores the position of an event consumer, never ahead of what it has processed. A consumer at a
 * pipe shows that it has processed a block by reading a line of a later one.
 */
final class CursorFile {
  private final Path file;
  private final StandardOutput output = StandardOutput.inspectDescriptor();
  private EventCursor storedCursor;
  private EventCursor blockEndCursor;
  private boolean hasPrintedEvent;

  CursorFile(Path file, EventCursor startCursor) throws IOException {
    this.file = file;
    blockEndCursor = startCursor;
    storeCursor(startCursor);
  }

  void deliverEvent(Runnable printer) throws IOException {
    boolean isAfterUnconfirmedBlock = !blockEndCursor.equals(storedCursor);
    if (isAfterUnconfirmedBlock) {
      // Otherwise one buffered read could take this line together with the earlier block.
      output.awaitDelivery();
    }
    printer.run();
    hasPrintedEvent = true;
    if (isAfterUnconfirmedBlock) {
      storeCursor(blockEndCursor);
    }
  }

  void completeBlock(EventCursor cursor) throws IOException {
    blockEndCursor = cursor;
    if (!cursor.equals(storedCursor) && !(output.isPipe() && hasPrintedEvent)) {
      storeCursor(cursor);
    }
  }

  void storeCursor(EventCursor cursor) throws IOException {
    output.awaitDelivery();
    PublicFiles.writeFile(file, (cursor + "\n").getBytes(UTF_8));
    storedCursor = cursor;
  }
}
