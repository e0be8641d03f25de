package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.protocol.Failure;

/**
 * Advisory claims on keys by endorsed transactions that have no verdict yet. They refuse early what
 * would conflict, and give an exact read its turn among deltas. Validity never depends on them.
 *
 * <p>Every change of a key passes all of its derived guards, so the one that its rule names first
 * arbitrates alone. Thread-safe.
 */
public final class KeyClaims {
  private static final int MAX_TRANSACTIONS = 200_000;
  private static final int MAX_EVICTIONS_PER_CLAIM = 4;
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long EXACT_READER_MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private record ClaimedTransaction(List<KeyState.Claim> claims, long startNanos) {}

  private final int organizationId;
  private final ConflictSketch conflicts;
  private final LongSupplier nanoTime;
  private final Map<ByteString, KeyState> keys = new HashMap<>();
  private final LinkedHashMap<Hash, ClaimedTransaction> transactions = new LinkedHashMap<>();

  /** Keys that were retained when their last claim ended. */
  private final LinkedHashSet<KeyState> unclaimedKeys = new LinkedHashSet<>();

  private long meanCommitNanos = MIN_TIMEOUT_NANOS;
  private volatile long exactReaderEndNanos;

  public KeyClaims(int organizationId, ConflictSketch conflicts, LongSupplier nanoTime) {
    this.conflicts = conflicts;
    this.organizationId = organizationId;
    this.nanoTime = nanoTime;
    exactReaderEndNanos = nanoTime.getAsLong();
  }

  /** Returns whether a transaction has lately read a key that had deltas. */
  public boolean hasExactReaders() {
    return exactReaderEndNanos - nanoTime.getAsLong() > 0;
  }

  /** Claims all arbitrated keys that the transaction changes, or none and throws KEY_BUSY. */
  void claimKeys(
      Hash transactionId,
      Proposal proposal,
      TransactionResult result,
      GuardRules rules,
      long snapshotHeight) {
    List<KeyEntry> entries = new ArrayList<>(2);
    for (KeyEntry entry : result.keys()) {
      if (rules.findArbiter(entry.stateKey()) == organizationId) {
        entries.add(entry);
      }
    }
    if (!entries.isEmpty()) {
      claimEntries(
          transactionId,
          Objects.hash(
              proposal.organizationId(),
              proposal.identity(),
              proposal.functionId(),
              proposal.arguments(),
              proposal.reference()),
          entries,
          snapshotHeight);
    }
  }

  /** Releases the claims of the block's transactions. */
  public synchronized void releaseClaims(CommittedBlock block) {
    long nowNanos = nanoTime.getAsLong();
    long maxAgeNanos = 0;
    for (int i = 0; i < block.transactions().size() && !transactions.isEmpty(); i++) {
      ClaimedTransaction transaction = transactions.remove(block.transactions().get(i).id());
      if (transaction != null) {
        maxAgeNanos = Math.max(maxAgeNanos, nowNanos - transaction.startNanos());
        for (KeyState.Claim claim : transaction.claims()) {
          claim.key().recordDecision(block.height(), nowNanos);
          releaseClaim(claim, nowNanos);
        }
      }
    }
    // A block's last transactions did not wait for the cut, so they would understate the latency.
    if (maxAgeNanos > 0) {
      meanCommitNanos += (maxAgeNanos - meanCommitNanos) / 4;
    }
  }

  public synchronized int getKeyCount() {
    return keys.size();
  }

  private synchronized void claimEntries(
      Hash transactionId, int operationHash, List<KeyEntry> entries, long snapshotHeight) {
    long nowNanos = nanoTime.getAsLong();
    evictExpired(nowNanos);
    if (transactions.containsKey(transactionId)) {
      return;
    }
    for (KeyEntry entry : entries) {
      KeyState key = keys.get(entry.stateKey());
      if (key != null && entry.isRead() && key.hasSeenDelta()) {
        exactReaderEndNanos = nowNanos + EXACT_READER_MEMORY_NANOS;
      }
      if (key != null
          && !(entry.isRead()
              ? key.admitRead(operationHash, snapshotHeight, nowNanos)
              : key.admitDelta(operationHash, nowNanos))) {
        conflicts.recordBusy(entry.stateKey());
        throw new RequestFailure(
            Failure.Code.KEY_BUSY,
            "another transaction in flight uses key "
                + StateKeys.getContractKey(entry.stateKey()).toStringUtf8());
      }
    }
    List<KeyState.Claim> claims = new ArrayList<>(entries.size());
    for (KeyEntry entry : entries) {
      if (entry.change() != null) {
        claims.add(addClaim(entry, operationHash, nowNanos));
      }
    }
    transactions.put(transactionId, new ClaimedTransaction(claims, nowNanos));
  }

  private KeyState.Claim addClaim(KeyEntry entry, int operationHash, long nowNanos) {
    long timeoutNanos = Math.clamp(3 * meanCommitNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    return keys.computeIfAbsent(entry.stateKey(), stateKey -> new KeyState(stateKey, nowNanos))
        .addClaim(operationHash, !entry.isRead(), nowNanos + timeoutNanos);
  }

  private void releaseClaim(KeyState.Claim claim, long nowNanos) {
    KeyState key = claim.key();
    if (key.removeClaim(claim, nowNanos) && !key.hasClaims()) {
      if (key.isRetained(nowNanos)) {
        unclaimedKeys.add(key);
      } else {
        keys.remove(key.getStateKey(), key);
      }
    }
  }

  private void evictExpired(long nowNanos) {
    while (!transactions.isEmpty()
        && (transactions.size() >= MAX_TRANSACTIONS
            || nowNanos - transactions.firstEntry().getValue().startNanos() > MAX_TIMEOUT_NANOS)) {
      transactions
          .pollFirstEntry()
          .getValue()
          .claims()
          .forEach(claim -> releaseClaim(claim, nowNanos));
    }
    // A key that is still in use goes to the tail, so that it never hides the expired ones.
    for (int count = Math.min(unclaimedKeys.size(), MAX_EVICTIONS_PER_CLAIM); count > 0; count--) {
      KeyState key = unclaimedKeys.removeFirst();
      if (!key.hasClaims() && key.isRetained(nowNanos)) {
        unclaimedKeys.add(key);
      } else if (!key.hasClaims()) {
        keys.remove(key.getStateKey(), key);
      }
    }
  }
}
