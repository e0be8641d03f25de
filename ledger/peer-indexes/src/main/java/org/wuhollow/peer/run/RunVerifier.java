package org.wuhollow.peer.run;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.FileSystem;

/** Verifies a copy of a run that no index has open. */
public final class RunVerifier {
  private RunVerifier() {}

  /** Returns the bits of the keys for lack of which the run omits payments, or 0 if damaged. */
  public static long readMissingKeyBits(
      FileSystem fileSystem, Path path, IndexKind kind, HeightSpan span) throws IOException {
    try (var file = new PageFile(fileSystem, path, fileSystem.openForReading(path), span)) {
      // The highest bit stands for an invalid payment, which every peer omits.
      return RunHeader.read(file, kind).missingInputs() & Long.MAX_VALUE;
    } catch (DamagedRunException _) {
      return 0;
    }
  }

  /** Deletes the file if it has the wrong size, or a page that fails its checksum. */
  public static void deleteIfDamaged(
      FileSystem fileSystem, Path path, IndexKind kind, HeightSpan span)
      throws IOException, InterruptedException {
    try (var file = new PageFile(fileSystem, path, fileSystem.openForReading(path), span)) {
      var run = new IndexRun(file, RunHeader.read(file, kind));
      while (!run.isVerified()) {
        run.verifyNextPages();
      }
    } catch (DamagedRunException e) {
      // An interrupt makes a read fail too.
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      LoggerFactory.getLogger(RunVerifier.class).warn("{}. Deleting it.", e.getMessage());
      fileSystem.deleteIfExists(path);
    }
  }
}
