package org.wuhollow.peer.validate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileSystem;

/**
 * The recent decisions, by transaction ID and by the reference that they took. Thread-safe. A disk
 * error is an {@link UncheckedIOException}.
 *
 * <p>Decisions fill generations in ledger order. A search skips those that its expiry height or its
 * checked height rules out, so a new transaction touches only the latest few, which stay in the
 * processor's cache. Old decisions are dropped a generation at a time.
 */
public final class DuplicateIndex implements AutoCloseable {
  private final FileSystem fileSystem;
  private final Path directory;
  private final int generationCapacity;
  private final SlotPool slotPool;

  /** Oldest first. */
  private final List<DecisionGeneration> generations = new ArrayList<>();

  private long nextFileNumber;
  private long incompleteThroughHeight;
  private boolean isClosed;

  /**
   * Creates an empty index, and empties its scratch {@code directory}. The caller adds, in ledger
   * order, every decision that expires above {@code height} or lies above its horizon, and any
   * others.
   */
  public DuplicateIndex(
      FileSystem fileSystem, Path directory, int maxGenerationEntries, long height)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    incompleteThroughHeight = height;
    fileSystem.createDirectories(directory);
    for (String name : fileSystem.listNames(directory)) {
      fileSystem.deleteIfExists(directory.resolve(name));
    }
    generationCapacity = Math.min(maxGenerationEntries, DecisionTable.MAX_ENTRY_COUNT);
    slotPool = new SlotPool(4 * Integer.highestOneBit(generationCapacity));
  }

  public synchronized long getSize() {
    return generations.stream().mapToLong(DecisionGeneration::getSize).sum();
  }

  /** Adds the decision of an ID that the index does not contain. */
  public synchronized void add(Decision decision, long expiryHeight) {
    requireOpen();
    if (generations.isEmpty() || generations.getLast().getSize() == generationCapacity) {
      var file = new DecisionFile(fileSystem, directory.resolve(nextFileNumber++ + ".tmp"));
      long maxExpiryHeight = generations.isEmpty() ? 0 : generations.getLast().getMaxExpiryHeight();
      generations.add(new DecisionGeneration(slotPool, file, maxExpiryHeight));
    }
    try {
      generations.getLast().add(decision, expiryHeight);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** An ID is a hash over its expiry height, so all copies of a transaction have the same one. */
  public @Nullable Decision find(Hash transactionId, long expiryHeight) {
    return findDecision(transactionId, /* isExpiryKnown= */ true, expiryHeight);
  }

  public @Nullable Decision findWithAnyExpiry(Hash transactionId) {
    return findDecision(transactionId, /* isExpiryKnown= */ false, 0);
  }

  /** {@code checkedHeight} must be at or above the horizon of every {@link #evictThrough}. */
  synchronized boolean isTakenAbove(ReferenceId reference, long checkedHeight) {
    requireOpen();
    int hash = reference.computeTableHash();
    try {
      for (int i = generations.size() - 1;
          i >= 0 && generations.get(i).getLastHeight() > checkedHeight;
          i--) {
        Decision holder = generations.get(i).findByReference(reference, hash);
        if (holder != null) {
          return holder.height() > checkedHeight;
        }
      }
      return false;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Returns whether the index holds, and has always held, all decisions of this expiry height. */
  public synchronized boolean isComplete(long expiryHeight) {
    return expiryHeight > incompleteThroughHeight;
  }

  /**
   * May drop the decisions at heights up to {@code horizon} whose expiry height is at most {@code
   * expiryHeight}, which must be committed.
   */
  public synchronized void evictThrough(long expiryHeight, long horizon) {
    incompleteThroughHeight = Math.max(incompleteThroughHeight, expiryHeight);
    try {
      while (!generations.isEmpty()
          && generations.getFirst().getMaxExpiryHeight() <= expiryHeight
          && generations.getFirst().getLastHeight() <= horizon) {
        generations.removeFirst().delete();
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      try (slotPool) {
        evictThrough(Long.MAX_VALUE, Long.MAX_VALUE);
      }
    }
  }

  private synchronized @Nullable Decision findDecision(
      Hash transactionId, boolean isExpiryKnown, long expiryHeight) {
    requireOpen();
    int hash = DecisionGeneration.computeTableHash(transactionId);
    Decision decision = null;
    try {
      for (int i = generations.size() - 1; i >= 0 && decision == null; i--) {
        DecisionGeneration generation = generations.get(i);
        if (!isExpiryKnown || generation.spansExpiryHeight(expiryHeight)) {
          decision = generation.findById(transactionId, hash);
        } else if (generation.getMaxExpiryHeight() < expiryHeight) {
          break;
        }
      }
      return decision;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the ledger is closed");
    }
  }

  private UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException(
        "Cannot use the duplicate index in %s: %s".formatted(directory, cause.getMessage()), cause);
  }
}
