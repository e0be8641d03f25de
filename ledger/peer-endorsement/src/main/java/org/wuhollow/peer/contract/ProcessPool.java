package org.wuhollow.peer.contract;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ContractDefinition;

/**
 * The child processes of one contract for one purpose. One starts when none is idle, and ends after
 * a crash, an upgrade or a long pause. Thread-safe.
 */
final class ProcessPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessPool.class);
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final Executor IDLE_CHECKS =
      CompletableFuture.delayedExecutor(
          IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private static final class Member {
    final ContractProcess process;
    final ByteString codeHash;
    boolean isBusy = true;
    boolean wasUsed = true;

    Member(ContractProcess process, ByteString codeHash) {
      this.process = process;
      this.codeHash = codeHash;
    }
  }

  private final ContractStore store;
  private final ProcessPurpose purpose;

  /** Oldest first. That process is preferred, since it has compiled the most code. */
  private final List<Member> members = new ArrayList<>();

  private boolean isClosed;

  ProcessPool(ContractStore store, ProcessPurpose purpose) {
    this.store = store;
    this.purpose = purpose;
  }

  /**
   * Gives {@code action} a process that runs {@code definition}, while it holds one of {@code
   * permits}. These limit the number of processes.
   *
   * @throws ContractUnavailableException if no permit is free in time, or no process starts
   */
  <T> T useProcess(
      ContractDefinition definition, Semaphore permits, Function<ContractProcess, T> action) {
    acquirePermit(definition, permits);
    try {
      Member member = takeIdleMember(definition.getCodeHash());
      return useMember(member == null ? startMember(definition) : member, definition, action);
    } finally {
      permits.release();
    }
  }

  /** Ends running calls at once. */
  @Override
  public synchronized void close() {
    isClosed = true;
    removeMembers(_ -> true);
  }

  private static void acquirePermit(ContractDefinition definition, Semaphore permits) {
    try {
      if (permits.tryAcquire(PERMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new ContractUnavailableException(
        "all processes of contract " + definition.getName() + " are busy");
  }

  private <T> T useMember(
      Member member, ContractDefinition definition, Function<ContractProcess, T> action) {
    try {
      return action.apply(member.process);
    } catch (ContractFailedException e) {
      requireOpen();
      if (!member.process.isUsable()) {
        LOG.warn("Contract {} lost a process: {}", definition.getName(), e.getMessage());
      }
      throw e;
    } finally {
      releaseMember(member);
    }
  }

  private synchronized @Nullable Member takeIdleMember(ByteString codeHash) {
    removeMembers(
        member ->
            !member.isBusy && !(member.codeHash.equals(codeHash) && member.process.isUsable()));
    for (Member member : members) {
      if (!member.isBusy) {
        member.isBusy = true;
        return member;
      }
    }
    return null;
  }

  private synchronized void releaseMember(Member member) {
    member.isBusy = false;
    member.wasUsed = true;
  }

  private Member startMember(ContractDefinition definition) {
    requireOpen();
    try {
      var process =
          new ContractProcess(store.verifyJar(Hash.fromBytes(definition.getCodeHash())), purpose);
      var member = new Member(process, definition.getCodeHash());
      boolean isStarted = false;
      try {
        addMember(member);
        if (!ContractDefinitions.isDescribedBy(definition, process.awaitDescriptor())) {
          throw new ContractFailedException(
              "its JAR declares another name, version, guard rule or function");
        }
        isStarted = true;
        return member;
      } finally {
        if (!isStarted) {
          process.close();
          releaseMember(member);
        }
      }
    } catch (IOException | ContractFailedException e) {
      requireOpen();
      throw new ContractUnavailableException.StartFailedException(
          String.format(
              Locale.ROOT,
              "the peer cannot start version %d of contract %s: %s",
              definition.getVersion(),
              definition.getName(),
              e.getMessage()));
    }
  }

  private synchronized void addMember(Member member) {
    requireOpen();
    members.add(member);
    IDLE_CHECKS.execute(() -> checkIdleTime(member));
  }

  private synchronized void checkIdleTime(Member member) {
    int index = members.indexOf(member);
    if (index < 0) {
      return;
    }
    // The oldest process for functions stays, so that no call after a pause waits for a start.
    if (member.isBusy || member.wasUsed || (purpose == ProcessPurpose.FUNCTIONS && index == 0)) {
      member.wasUsed = false;
      IDLE_CHECKS.execute(() -> checkIdleTime(member));
    } else {
      removeMembers(member::equals);
    }
  }

  private void removeMembers(Predicate<Member> condition) {
    for (int index = members.size() - 1; index >= 0; index--) {
      if (condition.test(members.get(index))) {
        members.remove(index).process.close();
      }
    }
  }

  private synchronized void requireOpen() {
    if (isClosed) {
      throw new ContractUnavailableException("the peer is stopping");
    }
  }
}
