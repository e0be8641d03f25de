package org.wuhollow.peer.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.storage.LocalFileSystem;

/**
 * An index that is built on first use, and follows the block log only when it is used. Short work
 * happens on the one thread that calls it. For long work it hands its generation to the builder.
 */
final class LazyIndex {
  private static final Logger LOG = LoggerFactory.getLogger(LazyIndex.class);
  private static final long MAX_FOREGROUND_NANOS = Duration.ofMillis(500).toNanos();

  private final IndexEnvironment environment;
  private final IndexDefinition definition;
  private final Path directory;
  private @Nullable Generation current;

  /** Serves the cursors that were opened before the latest scan. */
  private @Nullable Generation previous;

  private @Nullable CompletableFuture<Generation> build;

  /** The first online block at the start of the latest build. */
  private long buildFirstHeight;

  /** Why the last build failed. It is the response during a retry with the same blocks. */
  private @Nullable HistoryUnavailableException missingHistory;

  private volatile String progress = "waiting for the builder";

  LazyIndex(IndexEnvironment environment, IndexDefinition definition) {
    this.environment = environment;
    this.definition = definition;
    directory = environment.directory().resolve(definition.getDirectoryName());
  }

  /**
   * Returns a generation that includes block {@code height}.
   *
   * @throws IndexNotReadyException until there is one
   */
  Generation acquireGeneration(long height) {
    collectBuild();
    if (environment.blocks().getFirstHeight() != buildFirstHeight) {
      missingHistory = null;
    }
    if (previous != null
        && current != null
        && height < current.getMinHeight()
        && height <= previous.getHeight()) {
      return previous;
    }
    Generation generation = current;
    // A failure leaves current null, so the next call loads the generation from its files.
    current = null;
    if (generation == null || !advanceBriefly(generation, height)) {
      if (build == null) {
        startBuild(() -> catchUp(generation == null ? loadOrCreateGeneration() : generation));
      }
      throw missingHistory == null ? createNotReadyException() : missingHistory;
    }
    current = generation;
    if (generation.needsRescan() && build == null) {
      startBuild(() -> catchUp(createGeneration()));
    }
    return generation;
  }

  /** Replaces the generation by a new one, and returns the exception to throw meanwhile. */
  IndexNotReadyException startRebuild() {
    current = null;
    if (build == null) {
      startBuild(() -> catchUp(createGeneration()));
    }
    return createNotReadyException();
  }

  /** Returns the result of {@code search}, or starts a rebuild if it finds a malformed run. */
  <T> T runSearch(Supplier<T> search) {
    try {
      return search.get();
    } catch (MalformedRunException e) {
      LOG.warn("Rebuilding the index in {}: {}", directory, e.getMessage());
      previous = null;
      throw startRebuild();
    }
  }

  IndexNotReadyException createNotReadyException() {
    return new IndexNotReadyException("building the index: " + progress);
  }

  private boolean advanceBriefly(Generation generation, long height) {
    long startNanos = System.nanoTime();
    try {
      while (generation.getHeight() < height) {
        if (!generation.canAdvance() || System.nanoTime() - startNanos > MAX_FOREGROUND_NANOS) {
          return false;
        }
        generation.addNextBlock();
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the index in " + directory, e);
    }
  }

  private void startBuild(Callable<Generation> task) {
    buildFirstHeight = environment.blocks().getFirstHeight();
    progress = "waiting for the builder";
    build =
        CompletableFuture.supplyAsync(
            () -> {
              long startNanos = System.nanoTime();
              try {
                Generation generation = task.call();
                LOG.info(
                    "The index in {} reached height {} after {} ms",
                    generation.getDirectory(),
                    generation.getHeight(),
                    (System.nanoTime() - startNanos) / 1_000_000);
                return generation;
              } catch (Exception e) {
                throw new CompletionException(e);
              }
            },
            environment.builder());
  }

  private void collectBuild() {
    CompletableFuture<Generation> finished = build;
    if (finished == null || !finished.isDone()) {
      return;
    }
    build = null;
    missingHistory = null;
    if (finished.isCompletedExceptionally()) {
      if (finished.exceptionNow() instanceof HistoryUnavailableException e) {
        missingHistory = e;
        throw e;
      }
      throw new IllegalStateException(
          "building the index failed: " + finished.exceptionNow(), finished.exceptionNow());
    }
    previous = current;
    current = finished.resultNow();
    try {
      for (Path path : listGenerationDirectories()) {
        if (!path.equals(current.getDirectory())
            && (previous == null || !path.equals(previous.getDirectory()))) {
          LocalFileSystem.INSTANCE.deleteRecursively(path);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete an old index in {}: {}", directory, e.toString());
    }
  }

  private Generation catchUp(Generation start) throws IOException {
    Generation generation = start;
    // A second rescan could repeat without end while the peer commits faster than it indexes.
    boolean hasRescanned = false;
    for (long target = environment.ledger().getHeight();
        generation.getHeight() < target;
        target = environment.ledger().getHeight()) {
      if (!generation.canAdvance() || (generation.needsRescan() && !hasRescanned)) {
        generation = createGeneration();
        hasRescanned = true;
      } else {
        progress = "read block " + generation.getHeight() + " of " + target;
        generation = addNextBlock(generation);
      }
    }
    return generation;
  }

  /** Returns a new generation if the block needs a posting from a malformed run. */
  private Generation addNextBlock(Generation generation) throws IOException {
    try {
      generation.addNextBlock();
      return generation;
    } catch (MalformedRunException e) {
      LOG.warn("Rebuilding the index in {}: {}", directory, e.getMessage());
      return createGeneration();
    }
  }

  private Generation loadOrCreateGeneration() throws IOException {
    for (Path path : listGenerationDirectories().reversed()) {
      try {
        progress = "checking the files";
        return Generation.load(environment, definition, path);
      } catch (IOException | MalformedDataException e) {
        LOG.info("Discarding the index in {}: {}", path, e.toString());
        LocalFileSystem.INSTANCE.deleteRecursively(path);
      }
    }
    return createGeneration();
  }

  private Generation createGeneration() throws IOException {
    List<Path> existing = listGenerationDirectories();
    long number =
        existing.isEmpty() ? 1 : Long.parseLong(existing.getLast().getFileName().toString()) + 1;
    return Generation.create(
        environment,
        definition,
        directory.resolve(String.format(Locale.ROOT, "%010d", number)),
        text -> progress = text);
  }

  private List<Path> listGenerationDirectories() throws IOException {
    Files.createDirectories(directory);
    return LocalFileSystem.INSTANCE.listNames(directory).stream()
        .filter(name -> name.matches("[0-9]{10}"))
        .map(directory::resolve)
        .toList();
  }
}
