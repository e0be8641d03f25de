package org.wuhollow.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.transport.PublicFiles;

/**
 * Stores the position of an event consumer, never ahead of what it has processed. A consumer at a
 * pipe or socket shows that it has processed a block by reading a line of a later one.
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

  /** {@code canBeLast} says that the command can exit without printing a further event. */
  void deliverEvent(Runnable printer, boolean canBeLast) throws IOException {
    boolean isAfterUnconfirmedBlock = !blockEndCursor.equals(storedCursor);
    if (isAfterUnconfirmedBlock || (canBeLast && output.hasReader())) {
      // The read of this line confirms the earlier ones, so it must not take them too.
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
    if (!cursor.equals(storedCursor) && !(output.hasReader() && hasPrintedEvent)) {
      storeCursor(cursor);
    }
  }

  void storeCursor(EventCursor cursor) throws IOException {
    output.awaitDelivery();
    PublicFiles.writeFile(file, (cursor + "\n").getBytes(UTF_8));
    storedCursor = cursor;
  }
}
