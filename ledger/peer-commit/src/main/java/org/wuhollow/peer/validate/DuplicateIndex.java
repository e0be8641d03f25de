package org.wuhollow.peer.validate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.storage.FileSystem;

/**
 * The recent decisions, by transaction ID and by the reference that they took. Thread-safe. A disk
 * error is an {@link UncheckedIOException}, after which the next start rebuilds the index.
 *
 * <p>Decisions fill generations in ledger order. A search skips those that its expiry height or its
 * checked height rules out, so a new transaction touches only the latest few. Full generations are
 * saved in the background, and old ones are dropped whole.
 */
public final class DuplicateIndex implements AutoCloseable {
  private static final int PREFETCHED_GENERATIONS = 3;

  private final GenerationStore store;
  private final Consumer<Throwable> onFatalError;
  private final ExecutorService writer = Threads.createPool("duplicate-index-writer", 1);

  /** Oldest first. */
  private final List<DecisionGeneration> generations = new ArrayList<>();

  /** The sealed generations whose last block is not committed yet. */
  private final Deque<DecisionGeneration> unsavedGenerations = new ArrayDeque<>();

  private @Nullable DecisionGeneration openGeneration;

  /** The index has received every decision up to this position. */
  private long lastPosition;

  private long incompleteThroughHeight;
  private boolean isClosed;
  private int[] prefetchHashes = new int[0];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchedSum;

  /** Creates an empty index, which {@link #loadDecisions} must fill first. */
  public DuplicateIndex(
      FileSystem fileSystem,
      Path directory,
      int maxGenerationEntries,
      Consumer<Throwable> onFatalError)
      throws IOException {
    this.onFatalError = onFatalError;
    store = new GenerationStore(fileSystem, directory, maxGenerationEntries);
  }

  /**
   * Loads the decisions of the blocks from {@code firstHeight} to {@code lastHeight}: from the
   * saved generations, and from {@code source} wherever those leave a gap. The caller adds later
   * ones.
   */
  public synchronized void loadDecisions(long firstHeight, long lastHeight, DecisionSource source)
      throws IOException {
    lastPosition = Versions.of(firstHeight, 0) - 1;
    for (DecisionGeneration saved : selectSavedGenerations(lastHeight, source)) {
      loadFromBlocks(saved.getFloorPosition(), source);
      sealOpenGeneration();
      appendGeneration(saved);
      lastPosition = saved.getLastPosition();
    }
    loadFromBlocks(Versions.of(lastHeight + 1, 0) - 1, source);
  }

  public synchronized long getSize() {
    return generations.stream().mapToLong(DecisionGeneration::getSize).sum();
  }

  /** Adds the next decision of the ledger. */
  public synchronized void add(Decision decision, long expiryHeight) {
    requireOpen();
    if (openGeneration == null) {
      openGeneration = store.createGeneration(lastPosition);
      appendGeneration(openGeneration);
    }
    lastPosition = decision.position();
    try {
      openGeneration.add(decision, expiryHeight);
      if (openGeneration.getSize() == store.getCapacity()) {
        sealOpenGeneration();
      }
    } catch (IOException e) {
      throw discardFiles(e);
    }
  }

  /** An ID is a hash over its expiry height, so all copies of a transaction have the same one. */
  public @Nullable Decision find(Hash transactionId, long expiryHeight) {
    return findDecision(transactionId, expiryHeight, expiryHeight);
  }

  public @Nullable Decision findWithAnyExpiry(Hash transactionId) {
    return findDecision(transactionId, 0, Long.MAX_VALUE);
  }

  /** {@code checkedHeight} must be at or above the horizon of every {@link #evictThrough}. */
  synchronized boolean isTakenAbove(ReferenceId reference, long checkedHeight) {
    requireOpen();
    try {
      for (int i = generations.size() - 1;
          i >= 0 && generations.get(i).getLastHeight() > checkedHeight;
          i--) {
        Decision holder = generations.get(i).findByReference(reference);
        if (holder != null) {
          return holder.height() > checkedHeight;
        }
      }
      return false;
    } catch (IOException e) {
      throw discardFiles(e);
    }
  }

  /** Loads the slots that the candidates will probe first, so that their cache misses overlap. */
  synchronized void prefetchSlots(Slice slice) {
    requireOpen();
    if (prefetchHashes.length < slice.size()) {
      prefetchHashes = new int[slice.size()];
    }
    for (int i = Math.max(0, generations.size() - PREFETCHED_GENERATIONS);
        i < generations.size();
        i++) {
      prefetchedSum += generations.get(i).prefetchSlots(slice, prefetchHashes);
    }
  }

  /** Returns whether the index holds, and has always held, all decisions of this expiry height. */
  public synchronized boolean isComplete(long expiryHeight) {
    return expiryHeight > incompleteThroughHeight;
  }

  /** Starts to save the full generations up to the durable block at {@code height}. */
  public synchronized void saveThrough(long height, Hash commitHash) {
    while (!unsavedGenerations.isEmpty()
        && unsavedGenerations.getFirst().getLastHeight() <= height) {
      var saved =
          new GenerationStore.SavedGeneration(unsavedGenerations.removeFirst(), height, commitHash);
      writer.execute(() -> saveGeneration(saved));
    }
  }

  /**
   * May drop the decisions at heights up to {@code horizon} whose expiry height is at most {@code
   * expiryHeight}, which must be committed.
   */
  public synchronized void evictThrough(long expiryHeight, long horizon) {
    incompleteThroughHeight = Math.max(incompleteThroughHeight, expiryHeight);
    while (generations.size() > 1
        && generations.getFirst().getMaxExpiryHeight() <= expiryHeight
        && generations.getFirst().getLastHeight() <= horizon) {
      DecisionGeneration evicted = generations.removeFirst();
      evicted.releaseTables();
      writer.execute(() -> deleteGeneration(evicted));
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
    synchronized (this) {
      if (!isClosed) {
        isClosed = true;
        try (store) {
          for (DecisionGeneration generation : generations) {
            generation.getDecisions().close();
          }
        }
      }
    }
  }

  /**
   * Keeps the saved generations above {@link #lastPosition} and up to {@code lastHeight}, if they
   * belong to this ledger. Each start deletes the others, so the last one speaks for all.
   */
  private List<DecisionGeneration> selectSavedGenerations(long lastHeight, DecisionSource source)
      throws IOException {
    List<DecisionGeneration> selected = new ArrayList<>();
    for (GenerationStore.SavedGeneration saved : store.loadGenerations().reversed()) {
      DecisionGeneration generation = saved.generation();
      if (generation.getLastPosition() > lastPosition
          && generation.getLastHeight() <= lastHeight
          && (!selected.isEmpty() || source.hasCommitHash(saved.height(), saved.commitHash()))) {
        selected.addFirst(generation);
      } else {
        generation.releaseTables();
        generation.getDecisions().close();
      }
    }
    store.deleteFilesExcept(selected);
    return selected;
  }

  private void loadFromBlocks(long maxPosition, DecisionSource source) {
    long floorPosition = lastPosition;
    if (floorPosition < maxPosition) {
      LongStream.rangeClosed(Versions.getHeight(floorPosition + 1), Versions.getHeight(maxPosition))
          .forEach(
              height ->
                  source.readDecisions(
                      height,
                      index ->
                          Versions.of(height, index) > floorPosition
                              && Versions.of(height, index) <= maxPosition,
                      this::add));
    }
  }

  private void appendGeneration(DecisionGeneration generation) {
    if (!generations.isEmpty()) {
      generation.raiseMaxExpiryHeight(generations.getLast().getMaxExpiryHeight());
    }
    generations.add(generation);
  }

  private void sealOpenGeneration() throws IOException {
    if (openGeneration != null) {
      openGeneration.getDecisions().seal();
      unsavedGenerations.add(openGeneration);
      openGeneration = null;
    }
  }

  private synchronized @Nullable Decision findDecision(
      Hash transactionId, long minExpiryHeight, long maxExpiryHeight) {
    requireOpen();
    Decision decision = null;
    try {
      for (int i = generations.size() - 1;
          i >= 0 && decision == null && generations.get(i).getMaxExpiryHeight() >= minExpiryHeight;
          i--) {
        if (generations.get(i).getMinExpiryHeight() <= maxExpiryHeight) {
          decision = generations.get(i).findById(transactionId);
        }
      }
      return decision;
    } catch (IOException e) {
      throw discardFiles(e);
    }
  }

  private void saveGeneration(GenerationStore.SavedGeneration saved) {
    try {
      byte[] tables;
      synchronized (this) {
        if (!generations.contains(saved.generation())) {
          return;
        }
        tables = store.encodeTables(saved);
      }
      store.saveGeneration(saved.generation(), tables);
    } catch (IOException | RuntimeException e) {
      onFatalError.accept(e);
    }
  }

  private void deleteGeneration(DecisionGeneration generation) {
    try {
      store.deleteFiles(generation);
    } catch (IOException | RuntimeException e) {
      onFatalError.accept(e);
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the ledger is closed");
    }
  }

  /** Keeps the next start from meeting the same damage, and returns the error to throw. */
  private UncheckedIOException discardFiles(IOException cause) {
    var failure =
        new UncheckedIOException(
            "Cannot use the duplicate index in %s: %s"
                .formatted(store.getDirectory(), cause.getMessage()),
            cause);
    try {
      store.deleteFilesExcept(List.of());
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }
}
