package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.OrganizationSet;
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
 * <p>Every change of a key passes all of its derived guards, so the one with the lowest ID
 * arbitrates alone. Thread-safe.
 */
public final class KeyClaims {
  private static final int MAX_TRANSACTIONS = 200_000;
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Outlasts the SDK's retry delay, so that every waiting transaction uses its turn. */
  private static final long TURN_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * One transaction's claim on one key.
   *
   * @param operationHash equal for all attempts of one operation
   */
  private record Claim(KeyState key, int operationHash, boolean isDelta, long deadlineNanos) {}

  private record ClaimedTransaction(List<Claim> claims, long startNanos) {}

  private static final class KeyState {
    final ByteString stateKey;
    final List<Claim> claims = new ArrayList<>(2);

    /** Until then a refused reader keeps new deltas out, so that those in flight drain. */
    long readerTurnEndNanos;

    /** Until then readers wait, because deltas were refused for the last reader. */
    long deltaTurnEndNanos;

    boolean hasRefusedDelta;

    KeyState(ByteString stateKey, long nowNanos) {
      this.stateKey = stateKey;
      readerTurnEndNanos = nowNanos;
      deltaTurnEndNanos = nowNanos;
    }
  }

  private final int organizationId;
  private final LongSupplier nanoTime;
  private final Map<ByteString, KeyState> keys = new HashMap<>();
  private final LinkedHashMap<Hash, ClaimedTransaction> transactions = new LinkedHashMap<>();

  /** Keys without claims whose turn has not ended, oldest first. */
  private final ArrayDeque<KeyState> unclaimedKeys = new ArrayDeque<>();

  private long meanCommitNanos = MIN_TIMEOUT_NANOS;

  public KeyClaims(int organizationId, LongSupplier nanoTime) {
    this.organizationId = organizationId;
    this.nanoTime = nanoTime;
  }

  /** Claims all arbitrated keys that the transaction changes, or none and throws KEY_BUSY. */
  void claimKeys(
      Hash transactionId, Proposal proposal, TransactionResult result, GuardRules rules) {
    List<KeyEntry> entries = new ArrayList<>(2);
    for (KeyEntry entry : result.keys()) {
      OrganizationSet guards = rules.deriveGuards(entry.stateKey());
      if (guards != null && !guards.isEmpty() && guards.get(0) == organizationId) {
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
          entries);
    }
  }

  /** Releases the claims of the block's transactions. */
  public synchronized void releaseClaims(CommittedBlock block) {
    long nowNanos = nanoTime.getAsLong();
    for (int i = 0; i < block.transactions().size() && !transactions.isEmpty(); i++) {
      ClaimedTransaction transaction = transactions.remove(block.transactions().get(i).id());
      if (transaction != null) {
        meanCommitNanos += (nowNanos - transaction.startNanos() - meanCommitNanos) / 16;
        transaction.claims().forEach(claim -> releaseClaim(claim, nowNanos));
      }
    }
  }

  public synchronized int getKeyCount() {
    return keys.size();
  }

  private synchronized void claimEntries(
      Hash transactionId, int operationHash, List<KeyEntry> entries) {
    long nowNanos = nanoTime.getAsLong();
    evictExpired(nowNanos);
    if (transactions.containsKey(transactionId)) {
      return;
    }
    for (KeyEntry entry : entries) {
      KeyState key = keys.get(entry.stateKey());
      if (key != null && !admitAccess(key, entry, operationHash, nowNanos)) {
        throw new RequestFailure(
            Failure.Code.KEY_BUSY,
            "another transaction in flight uses key "
                + StateKeys.getContractKey(entry.stateKey()).toStringUtf8());
      }
    }
    List<Claim> claims = new ArrayList<>(entries.size());
    for (KeyEntry entry : entries) {
      if (entry.change() != null) {
        claims.add(addClaim(entry, operationHash, nowNanos));
      }
    }
    transactions.put(transactionId, new ClaimedTransaction(claims, nowNanos));
  }

  private boolean admitAccess(KeyState key, KeyEntry entry, int operationHash, long nowNanos) {
    boolean hasDelta = false;
    boolean hasWrite = false;
    for (Claim claim : key.claims) {
      if (claim.deadlineNanos() - nowNanos > 0 && claim.operationHash() != operationHash) {
        hasDelta |= claim.isDelta();
        hasWrite |= !claim.isDelta();
      }
    }
    if (!entry.isRead()) {
      boolean isAdmitted = !hasWrite && key.readerTurnEndNanos - nowNanos <= 0;
      key.hasRefusedDelta |= !isAdmitted;
      return isAdmitted;
    }
    if (hasWrite || key.deltaTurnEndNanos - nowNanos > 0) {
      return false;
    }
    key.readerTurnEndNanos = hasDelta ? nowNanos + 2 * TURN_NANOS : nowNanos;
    return !hasDelta;
  }

  private Claim addClaim(KeyEntry entry, int operationHash, long nowNanos) {
    KeyState key =
        keys.computeIfAbsent(entry.stateKey(), stateKey -> new KeyState(stateKey, nowNanos));
    boolean isDelta = !entry.isRead();
    long deadlineNanos =
        nowNanos + Math.clamp(3 * meanCommitNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    if (!isDelta) {
      // A retry replaces its abandoned attempt. It keeps the deadline, or two operations that each
      // lack the other's key would extend their claims forever.
      for (Claim earlier : key.claims) {
        if (earlier.operationHash() == operationHash) {
          deadlineNanos = earlier.deadlineNanos();
        }
      }
      key.claims.clear();
    }
    Claim claim = new Claim(key, operationHash, isDelta, deadlineNanos);
    key.claims.add(claim);
    return claim;
  }

  private void releaseClaim(Claim claim, long nowNanos) {
    KeyState key = claim.key();
    if (!key.claims.remove(claim)) {
      return;
    }
    if (!claim.isDelta() && key.hasRefusedDelta) {
      key.hasRefusedDelta = false;
      key.deltaTurnEndNanos = nowNanos + TURN_NANOS;
    }
    if (key.claims.isEmpty()) {
      if (hasTurn(key, nowNanos)) {
        unclaimedKeys.add(key);
      } else {
        keys.remove(key.stateKey, key);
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
    while (!unclaimedKeys.isEmpty()
        && (!unclaimedKeys.element().claims.isEmpty()
            || !hasTurn(unclaimedKeys.element(), nowNanos))) {
      KeyState key = unclaimedKeys.remove();
      if (key.claims.isEmpty()) {
        keys.remove(key.stateKey, key);
      }
    }
  }

  private static boolean hasTurn(KeyState key, long nowNanos) {
    return key.readerTurnEndNanos - nowNanos > 0 || key.deltaTurnEndNanos - nowNanos > 0;
  }
}
