package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.peer.endorse.AccountModel.Debit;
import org.wuhollow.peer.endorse.AccountModel.Endorsement;
import org.wuhollow.peer.endorse.AccountModel.Scheme;
import org.wuhollow.peer.endorse.AccountModel.Weakening;
import org.wuhollow.testsupport.ByteMutator;

/**
 * The rules of reservations prevent overdrafts, need each other, and conflict less than the
 * alternatives.
 */
class OverdraftRuleTest {
  private static final int SCHEDULE_COUNT = ByteMutator.scaleIterationCount(10_000);
  private static final int STEP_COUNT = 200;

  // With 20 blocks a second, these give 200 debits a second for a minute, at a latency of 250 ms.
  private static final int DEBITS_PER_BLOCK = 10;
  private static final int BLOCK_COUNT = 1_200;
  private static final int LATENCY_BLOCKS = 5;
  private static final int DEBIT_COUNT = DEBITS_PER_BLOCK * BLOCK_COUNT;

  @ParameterizedTest
  @EnumSource
  void noScheduleOverdrawsTheAccount(Scheme scheme) {
    assertThat(countOverdrafts(scheme, Weakening.NONE)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void weakenedRuleOverdrawsTheAccount(Weakening weakening) {
    assertThat(countOverdrafts(Scheme.RESERVATIONS, weakening)).isPositive();
  }

  @Test
  void reservationsDrainAnAccountWithTheFewestConflicts() {
    var random = new Random(1);
    IntUnaryOperator failover = height -> height < BLOCK_COUNT / 2 ? 0 : 1;

    assertThat(countConflicts(Scheme.RESERVATIONS, _ -> 0)).isZero();
    assertThat(countConflicts(Scheme.RESERVATIONS, failover))
        .isBetween(1, LATENCY_BLOCKS * DEBITS_PER_BLOCK);
    assertThat(countConflicts(Scheme.RESERVATIONS, _ -> random.nextInt(4)))
        .isGreaterThan(DEBIT_COUNT / 2);
    assertThat(countConflicts(Scheme.STATELESS_COUNTER, failover))
        .isBetween(DEBIT_COUNT / 20, DEBIT_COUNT / 5);
    assertThat(countConflicts(Scheme.EXCLUSIVE_DEBITS, failover))
        .isEqualTo(DEBIT_COUNT - BLOCK_COUNT / LATENCY_BLOCKS);
  }

  private static long countOverdrafts(Scheme scheme, Weakening weakening) {
    long count =
        IntStream.range(0, SCHEDULE_COUNT)
            .filter(
                seed ->
                    findsOverdraft(
                        new AccountModel(scheme, weakening, 10), new SplittableRandom(seed)))
            .count();
    System.out.printf(
        "%s, %s: %d of %d schedules overdraw%n", scheme, weakening, count, SCHEDULE_COUNT);
    return count;
  }

  /**
   * Peers lag, restart and time out. Clients repeat, reorder, duplicate and abandon their debits.
   */
  private static boolean findsOverdraft(AccountModel account, SplittableRandom random) {
    List<AccountModel.BankPeer> peers = List.of(account.new BankPeer(), account.new BankPeer());
    List<Endorsement> endorsements = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT && account.getBalance() >= 0; step++) {
      AccountModel.BankPeer peer = peers.get(random.nextInt(peers.size()));
      int height = Math.max(0, account.getHeight() - random.nextInt(4) / 2 * random.nextInt(4));
      var debit = new Debit(step, 3L * random.nextInt(4), height + random.nextInt(1, 12));
      Optional<Endorsement> earlier =
          endorsements.reversed().stream().skip(random.nextInt(6)).findFirst();
      switch (random.nextInt(20)) {
        case 0 -> peer.restartPeer();
        case 1 -> peer.handleTimeout();
        case 2 -> earlier.map(Endorsement::debit).ifPresent(peer::handleStageOneFlag);
        case 3 -> account.endorseWithoutTable(debit, height).ifPresent(endorsements::add);
        case 4, 5 ->
            earlier
                .flatMap(old -> peer.endorseDebit(old.debit(), height))
                .ifPresent(endorsements::add);
        case 6, 7, 8 -> account.finishBlock(random.nextInt(3));
        case 9, 10, 11, 12, 13 -> earlier.ifPresent(account::validateDebit);
        default -> peer.endorseDebit(debit, height).ifPresent(endorsements::add);
      }
    }
    return account.getBalance() < 0;
  }

  /** Attempts each debit of one unit once. The opening balance covers exactly all of them. */
  private static int countConflicts(Scheme scheme, IntUnaryOperator peerIndexByHeight) {
    var account = new AccountModel(scheme, Weakening.NONE, DEBIT_COUNT);
    List<AccountModel.BankPeer> peers =
        Stream.generate(() -> account.new BankPeer()).limit(4).toList();
    Deque<Endorsement> inFlight = new ArrayDeque<>();
    int conflictCount = 0;
    for (int height = 0; height < BLOCK_COUNT + LATENCY_BLOCKS; height++) {
      for (int i = 0; i < DEBITS_PER_BLOCK && height < BLOCK_COUNT; i++) {
        var debit = new Debit(height * DEBITS_PER_BLOCK + i, 1, Integer.MAX_VALUE);
        inFlight.add(
            peers
                .get(peerIndexByHeight.applyAsInt(height))
                .endorseDebit(debit, height)
                .orElseThrow());
      }
      while (!inFlight.isEmpty() && inFlight.peek().height() + LATENCY_BLOCKS == height + 1) {
        conflictCount += account.validateDebit(inFlight.remove()) ? 0 : 1;
      }
      account.finishBlock(0);
    }
    System.out.printf("%s: %d of %d debits conflict%n", scheme, conflictCount, DEBIT_COUNT);
    return conflictCount;
  }
}
