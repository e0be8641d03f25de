package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

class ReservationsTest {
  private static final ByteString DEBIT_KEY = StateKeys.create(1, "cash-debit/1");
  private static final int RUN_COUNT = 400;

  private long nowNanos;
  private final Reservations reservations = new Reservations(() -> 100, () -> nowNanos);

  @Test
  void reservedFundsAreBusyUntilTheirDebitFails() {
    reserve(reservations, 1, 5, 100, 60);
    reserve(reservations, 2, 5, 100, 40);
    reserve(reservations, 2, 5, 100, 40);

    assertThatThrownBy(() -> reserve(reservations, 3, 5, 100, 1))
        .isInstanceOfSatisfying(
            RequestFailure.class,
            e -> assertThat(e.getFailure().getCode()).isEqualTo(Failure.Code.KEY_BUSY))
        .hasMessage("other transactions have reserved the funds of cash/1");
    reservations.recordBlock(
        6,
        List.of(
            createVerdict(1, ValidityFlag.VALID), createVerdict(2, ValidityFlag.READ_CONFLICT)));
    assertThatThrownBy(() -> reserve(reservations, 3, 5, 100, 41))
        .isInstanceOf(RequestFailure.class);
    assertThat(reserve(reservations, 3, 6, 40, 40).getTableId(0, 0)).isEqualTo(100);
  }

  @Test
  void abandonedDebitIsDiscardedTogetherWithItsTableId() {
    reserve(reservations, 1, 5, 100, 100);
    nowNanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(reserve(reservations, 2, 5, 100, 100).getTableId(0, 0)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tablesAreReplacedOnceTooManyDebitsLackAVerdict(boolean hasVerdicts) {
    var tableCount = new AtomicLong();
    var peer = new Reservations(tableCount::incrementAndGet, () -> nowNanos);
    List<Reservations.Outflow> outflows =
        IntStream.range(0, 256)
            .mapToObj(
                index ->
                    new Reservations.Outflow(
                        StateKeys.create(1, "cash-debit/" + index),
                        index,
                        BigInteger.valueOf(1_000_000),
                        BigInteger.ONE,
                        null))
            .toList();

    for (int number = 0; number < 1_100; number++) {
      var operation = new KeyQueue.OperationId(1, number);
      peer.startBatch(5)
          .reserveOutflows(
              new Reservations.Attempt(
                  new Hash(number, 0, 0, 0), 60, operation, new Client(1, null)),
              0,
              outflows);
      if (hasVerdicts) {
        peer.recordBlock(5, List.of(createVerdict(number, ValidityFlag.READ_CONFLICT)));
      }
    }

    assertThat(tableCount.get() == 1).isEqualTo(hasVerdicts);
  }

  @Test
  void debitIsNotDiscardedWithinTheBlockTimeout() {
    reservations.setBlockTimeout(Duration.ofSeconds(2));
    reserve(reservations, 1, 5, 100, 100);
    nowNanos += TimeUnit.MILLISECONDS.toNanos(2_200);
    assertThat(tryReserve(new Client(1, null), 2, 5, 100, 100)).isFalse();

    nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
    assertThat(reserve(reservations, 2, 5, 100, 100).getTableId(0, 0)).isEqualTo(101);
  }

  @Test
  void slowCommitsAreNeitherDiscardedNorCharged() {
    List<Client> payers =
        List.of(new Client(2, BigInteger.valueOf(100)), new Client(3, BigInteger.valueOf(100)));
    List<Integer> generations = new ArrayList<>();
    for (int round = 1; round <= 10; round++) {
      int number = 10 * round;
      long height = 3L * round;
      generations.add(
          reserve(reservations, payers.get(0), number, height, 1_000, 60).generations().size());
      reserve(reservations, payers.get(1), number + 1, height, 1_000, 60);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1_400);
      reservations.recordBlock(height + 1, List.of());
      // The first commits show how long they take.
      if (round > 1) {
        assertThat(tryReserve(payers.get(0), number + 10, height + 1, 1_000, 60)).isFalse();
      }
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      reservations.recordBlock(
          height + 2,
          List.of(
              createVerdict(number, ValidityFlag.VALID),
              createVerdict(number + 1, ValidityFlag.VALID)));
    }
    assertThat(generations).containsOnly(0);
  }

  @Test
  void memberThatSubmitsLateDoesNotLengthenTheTimeout() {
    var rival = new Client(2, BigInteger.valueOf(100));
    var payer = new Client(3, BigInteger.valueOf(100));
    reserve(reservations, rival, 1, 5, 100, 10);
    nowNanos += TimeUnit.SECONDS.toNanos(3);
    reserve(reservations, payer, 2, 5, 100, 10);
    nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
    reservations.recordBlock(
        6, List.of(createVerdict(1, ValidityFlag.VALID), createVerdict(2, ValidityFlag.VALID)));
    reserve(reservations, rival, 3, 6, 80, 80);
    nowNanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(tryReserve(payer, 4, 6, 80, 10)).isTrue();
  }

  @Test
  void repeatOfAnOperationReplacesItsOwnReservationAtOnce() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 100, 50);
    reserve(reservations, 2, 5, 100, 50);
    Reservations.Batch batch = reservations.startBatch(5);

    batch.reserveOutflows(
        new Reservations.Attempt(new Hash(3, 0, 0, 0), 60, new KeyQueue.OperationId(1, 2), client),
        0,
        List.of(
            new Reservations.Outflow(
                DEBIT_KEY, 0, BigInteger.valueOf(100), BigInteger.valueOf(50), null)));

    assertThat(batch.buildReservation().getTableId(0, 0)).isEqualTo(101);
  }

  @Test
  void largeDebitKeepsItsPositionAndIsNotified() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 1_000, 20);
    assertThat(tryReserve(client, 2, 5, 1_000, 985)).isFalse();
    assertThat(tryReserve(client, 3, 5, 1_000, 1)).isFalse();
    assertThat(client.turns).isEmpty();

    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.READ_CONFLICT)));

    assertThat(client.turns).containsExactly(2L, 3L);
    assertThat(tryReserve(client, 4, 6, 1_000, 15)).isFalse();
    assertThat(tryReserve(client, 3, 6, 1_000, 1)).isTrue();
    assertThat(tryReserve(client, 2, 6, 1_000, 985)).isTrue();
  }

  @Test
  void smallerDebitTakesTheRemainderSoThatOneBlockDecidesAllWaiters() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 1_000, 990);
    assertThat(tryReserve(client, 2, 5, 1_000, 50)).isFalse();
    assertThat(tryReserve(client, 3, 5, 1_000, 10)).isTrue();
    assertThat(tryReserve(client, 4, 5, 1_000, 5)).isFalse();

    reservations.recordBlock(
        6, List.of(createVerdict(1, ValidityFlag.VALID), createVerdict(3, ValidityFlag.VALID)));

    assertThat(client.turns).containsExactly(2L, 4L);
  }

  @Test
  void blockedDebitHoldsTheRemainderAfterTheOvertakingPeriod() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 1_000, 990);
    assertThat(tryReserve(client, 2, 5, 1_000, 50)).isFalse();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(101);

    assertThat(tryReserve(client, 3, 5, 1_000, 10)).isFalse();
  }

  @Test
  void waiterIsNotifiedOnceTheAccountCannotCoverIt() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 100, 100);
    assertThat(tryReserve(client, 2, 5, 100, 1)).isFalse();

    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.VALID)));

    assertThat(client.turns).containsExactly(2L);
  }

  /** Each block credits one debit's amount, and three debits arrive. A commit takes two blocks. */
  @Test
  void debitsBeyondTheCreditsAreDecidedWithinTheirTimeout() {
    var client = new Client(1, null);
    SequencedMap<Integer, Integer> arrivalHeightsByNumber = new LinkedHashMap<>();
    Map<Integer, Integer> numbersByCommitHeight = new HashMap<>();
    long balance = 10;
    int paidCount = 0;
    for (int height = 1; height <= 150; height++) {
      for (int index = 0; index < 3; index++) {
        arrivalHeightsByNumber.put(10_000 + 3 * height + index, height);
      }
      for (int number : List.copyOf(arrivalHeightsByNumber.keySet())) {
        // Without a balance, the owner's peer would record a rejection.
        if (balance < 10) {
          arrivalHeightsByNumber.remove(number);
          continue;
        }
        Failure.Code refusal = findRefusal(client, number, height, balance, 10);
        assertThat(refusal).isIn(null, Failure.Code.KEY_BUSY, Failure.Code.FUNDS_UNAVAILABLE);
        if (refusal == null) {
          assertThat(numbersByCommitHeight.put(height + 2, number)).isNull();
          paidCount++;
        }
        if (refusal != Failure.Code.KEY_BUSY) {
          arrivalHeightsByNumber.remove(number);
        }
      }
      nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
      Integer committed = numbersByCommitHeight.remove(height + 1);
      balance += committed == null ? 10 : 0;
      reservations.recordBlock(
          height + 1,
          committed == null ? List.of() : List.of(createVerdict(committed, ValidityFlag.VALID)));
    }

    // 75 blocks are the default timeout of 30 s.
    assertThat(arrivalHeightsByNumber.values()).allMatch(arrivalHeight -> arrivalHeight > 75);
    assertThat(paidCount).isGreaterThan(140);
  }

  @Test
  void creditAfterAStallCoversEveryDebitThatWasToldItIsUncovered() {
    var client = new Client(1, null);
    List<Integer> waitingNumbers = List.of(2, 3, 4);
    reservations.setBlockTimeout(Duration.ofSeconds(20));
    reserve(reservations, 1, 5, 100, 100);
    for (int count = 0; count < 24; count++) {
      assertThat(waitingNumbers).noneMatch(number -> tryReserve(client, number, 5, 100, 100));
      nowNanos += TimeUnit.MILLISECONDS.toNanos(250);
    }
    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.VALID)));
    reservations.recordBlock(7, List.of());

    assertThat(waitingNumbers).allMatch(number -> tryReserve(client, number, 7, 1_000, 100));
  }

  @Test
  void debitThatItsFundsCoverWaitsBehindFailingDebitsWithoutALimit() {
    var client = new Client(1, null);
    reservations.setBlockTimeout(Duration.ofSeconds(20));
    reserve(reservations, 1, 5, 100, 100);
    for (int second = 0; second < 15; second++) {
      assertThat(findRefusal(client, 2, 5, 100, 100)).isEqualTo(Failure.Code.KEY_BUSY);
      nowNanos += TimeUnit.SECONDS.toNanos(1);
    }
    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.READ_CONFLICT)));

    assertThat(tryReserve(client, 2, 6, 100, 100)).isTrue();
  }

  /** Blocks flow between the stalls, and the delayed debit arrives in the second one after each. */
  @Test
  void anyNumberOfStallsLocksNoMemberOut() {
    var payer = new Client(2, BigInteger.valueOf(100));
    var other = new Client(3, BigInteger.valueOf(100));
    long height = 1;
    for (int number = 10; number <= 300; number += 10) {
      assertThat(tryReserve(payer, number, height, 100, 60)).as("debit %d", number).isTrue();
      nowNanos += TimeUnit.SECONDS.toNanos(2);
      reservations.recordBlock(++height, List.of());
      reserve(reservations, other, number + 1, height, 100, 60);
      reservations.recordBlock(
          ++height,
          List.of(
              createVerdict(number, ValidityFlag.READ_CONFLICT),
              createVerdict(number + 1, ValidityFlag.READ_CONFLICT)));
      for (int count = 0; count < 10; count++) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
        reservations.recordBlock(++height, List.of());
      }
    }
  }

  /** The other lanes keep making blocks, and each of the payer's debits gets a late verdict. */
  @Test
  void debitsThatOnlyTheirOwnOrdererDelaysAreNotCharged() {
    var payer = new Client(2, BigInteger.valueOf(100));
    var other = new Client(3, BigInteger.valueOf(100));
    long height = 1;
    for (int number = 10; number <= 60; number += 10) {
      assertThat(tryReserve(payer, number, height, 100, 60)).as("debit %d", number).isTrue();
      for (int count = 0; count < 24; count++) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
        reservations.recordBlock(++height, List.of());
      }
      reserve(reservations, other, number + 1, height, 100, 60);
      reservations.recordBlock(
          ++height, List.of(createVerdict(number + 1, ValidityFlag.READ_CONFLICT)));
      reservations.recordBlock(
          ++height, List.of(createVerdict(number, ValidityFlag.READ_CONFLICT)));
    }
  }

  /** The rival submits each debit late, so that it has a verdict but pays nothing. */
  @Test
  void memberThatAlwaysSubmitsLateHoldsUpOthersOnlyAFewTimes() {
    var rival = new Client(2, BigInteger.valueOf(100));
    var payer = new Client(3, BigInteger.valueOf(100));
    long height = 1;
    int reservedCount = 0;
    int delayedCount = 0;
    for (int number = 1_000; number < 1_400; number += 10) {
      reservedCount += tryReserve(rival, number, height, 100, 100) ? 1 : 0;
      boolean isReserved = tryReserve(payer, number + 1, height, 100, 1);
      delayedCount += isReserved ? 0 : 1;
      while (!isReserved) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
        reservations.recordBlock(++height, List.of());
        isReserved = tryReserve(payer, number + 1, height, 100, 1);
      }
      reservations.recordBlock(
          ++height,
          List.of(
              createVerdict(number + 1, ValidityFlag.VALID),
              createVerdict(number, ValidityFlag.READ_CONFLICT)));
    }

    assertThat(reservedCount).isEqualTo(40);
    assertThat(delayedCount).isBetween(3, 5);
  }

  /** Each preempted debit that is ordered first would make the payer's debit conflict. */
  @Test
  void preemptedDebitThatIsValidEndsItsMembersReservationsAtTheAccount() {
    var rival = new Client(2, BigInteger.valueOf(100));
    var payer = new Client(3, BigInteger.valueOf(100));
    long height = 1;
    int conflictCount = 0;
    for (int number = 1_000; number < 1_400; number += 10) {
      boolean hasRival = tryReserve(rival, number, height, 100, 100);
      while (!tryReserve(payer, number + 1, height, 100, 1)) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
        reservations.recordBlock(++height, List.of());
      }
      conflictCount += hasRival ? 1 : 0;
      reservations.recordBlock(
          ++height,
          List.of(
              createVerdict(number, ValidityFlag.VALID),
              createVerdict(
                  number + 1, hasRival ? ValidityFlag.READ_CONFLICT : ValidityFlag.VALID)));
    }

    assertThat(conflictCount).isBetween(3, 6);
  }

  @Test
  void turnsThatExpireDuringPausesOfThePeerAreNotCharged() {
    var payer = new Client(2, BigInteger.valueOf(100));
    var other = new Client(3, BigInteger.valueOf(100));
    long height = 1;
    for (int number = 10; number <= 100; number += 10) {
      assertThat(tryReserve(payer, number, height, 100, 100)).as("debit %d", number).isTrue();
      assertThat(tryReserve(other, number + 1, height, 100, 100)).isFalse();
      assertThat(tryReserve(payer, number + 2, height, 100, 100)).isFalse();
      reservations.recordBlock(
          ++height, List.of(createVerdict(number, ValidityFlag.READ_CONFLICT)));
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      reservations.recordBlock(++height, List.of());
      reserve(reservations, payer, number + 2, height, 100, 100);
      reservations.recordBlock(
          ++height, List.of(createVerdict(number + 2, ValidityFlag.READ_CONFLICT)));
    }

    assertThat(tryReserve(other, 200, height, 100, 100)).isTrue();
  }

  /** Only the payer's commits make blocks, so they never flow while the rival holds the funds. */
  @Test
  void memberThatAbandonsDebitsOnAQuietNetworkIsRefusedToo() {
    var rival = new Client(2, BigInteger.valueOf(100));
    var payer = new Client(3, BigInteger.valueOf(100));
    int abandonedCount = 0;
    for (int height = 1; height <= 100; height++) {
      abandonedCount += tryReserve(rival, 1_000 + height, height, 100, 100) ? 1 : 0;
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      reserve(reservations, payer, 2_000 + height, height, 100, 1);
      reservations.recordBlock(
          height + 1, List.of(createVerdict(2_000 + height, ValidityFlag.VALID)));
    }

    assertThat(abandonedCount).isLessThan(30);
  }

  /** After each stall, the first block comes from another lane than the payer's debit. */
  @Test
  void debitsThatAStallDelaysAreNotCharged() {
    var payer = new Client(2, BigInteger.valueOf(100));
    var other = new Client(3, BigInteger.valueOf(100));
    for (int round = 1; round <= 6; round++) {
      int number = 10 * round;
      long height = 3L * round;
      assertThat(tryReserve(payer, number, height, 1_000, 60)).as("round %d", round).isTrue();
      reserve(reservations, other, number + 1, height, 1_000, 1);
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      reservations.recordBlock(height + 1, List.of());
      var _ = tryReserve(payer, number + 2, height + 1, 1_000, 60);
      reservations.recordBlock(height + 2, List.of(createVerdict(number + 2, ValidityFlag.VALID)));
    }
  }

  @Test
  void unusedTurnExpires() {
    var client = new Client(1, null);
    reserve(reservations, 1, 5, 100, 100);
    assertThat(tryReserve(client, 2, 5, 100, 100)).isFalse();
    assertThat(tryReserve(client, 3, 5, 100, 100)).isFalse();
    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.READ_CONFLICT)));
    assertThat(client.turns).containsExactly(2L);

    nowNanos += TimeUnit.MILLISECONDS.toNanos(600);
    reservations.recordBlock(7, List.of());

    assertThat(client.turns).containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 1_000, 1_000_000})
  void foreignMemberNeitherMeasuresNorHoldsTheBalanceAboveItsLimit(long balance) {
    var rival = new Client(2, BigInteger.valueOf(100));
    assertThat(IntStream.range(1, 100).filter(number -> tryReserve(rival, number, 5, balance, 40)))
        .containsExactly(1, 2);

    assertThat(tryReserve(new Client(3, BigInteger.valueOf(100)), 100, 5, balance, 70)).isTrue();
    reservations.recordBlock(6, List.of(createVerdict(1, ValidityFlag.READ_CONFLICT)));
    assertThat(rival.turns).containsExactly(3L);
  }

  @Test
  void foreignMemberThatKeepsAbandoningDebitsBlocksOthersOnlyBriefly() {
    var rival = new Client(2, BigInteger.valueOf(100));
    var payer = new Client(3, BigInteger.valueOf(100));
    int paymentCount = 0;
    int stepCount = 1_200;
    for (int step = 1; step <= stepCount; step++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      var _ = tryReserve(rival, 10_000 + step, step, 100, 100);
      int number = 1_000_000 + paymentCount;
      boolean isReserved = tryReserve(payer, number, step, 100, 1);
      // A credit in the same block restores the balance.
      reservations.recordBlock(
          step + 1, isReserved ? List.of(createVerdict(number, ValidityFlag.VALID)) : List.of());
      paymentCount += isReserved ? 1 : 0;
    }
    assertThat(paymentCount).isGreaterThan(stepCount * 85 / 100);
  }

  @Test
  void noScheduleOverdrawsTheAccount() {
    long validCount = 0;
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      var run = new Run(seed, Rule.EXACT);
      assertThat(run.findsOverdraft()).as("seed %d", seed).isFalse();
      validCount += run.validCount;
    }
    assertThat(validCount).isGreaterThan(100L * RUN_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = "EXACT", mode = EnumSource.Mode.EXCLUDE)
  void weakenedValidatorOverdrawsTheAccount(Rule rule) {
    assertThat(IntStream.range(0, RUN_COUNT).anyMatch(seed -> new Run(seed, rule).findsOverdraft()))
        .isTrue();
  }

  private boolean tryReserve(Client client, int number, long height, long balance, long units) {
    Failure.Code refusal = findRefusal(client, number, height, balance, units);
    assertThat(refusal).isIn(null, Failure.Code.KEY_BUSY);
    return refusal == null;
  }

  private Failure.@Nullable Code findRefusal(
      Client client, int number, long height, long balance, long units) {
    try {
      reserve(reservations, client, number, height, balance, units);
      return null;
    } catch (RequestFailure e) {
      return e.getFailure().getCode();
    }
  }

  private static Reservation reserve(
      Reservations peer, int number, long height, long balance, long units) {
    return reserve(peer, new Client(1, null), number, height, balance, units);
  }

  private static Reservation reserve(
      Reservations peer, Client client, int number, long height, long balance, long units) {
    Reservations.Batch batch = peer.startBatch(height);
    var outflow =
        new Reservations.Outflow(
            DEBIT_KEY, 0, BigInteger.valueOf(balance), BigInteger.valueOf(units), client.limit);
    batch.reserveOutflows(
        new Reservations.Attempt(
            new Hash(number, 0, 0, 0),
            getExpiryHeight(number),
            new KeyQueue.OperationId(client.memberId, number),
            client),
        0,
        List.of(outflow));
    return batch.buildReservation();
  }

  /** A run has about one block for four numbers. */
  private static long getExpiryHeight(int number) {
    return number / 4 + 60L;
  }

  private static CommittedTransaction createVerdict(int number, ValidityFlag flag) {
    return new CommittedTransaction(
        new Hash(number, 0, 0, 0),
        0,
        flag,
        0,
        null,
        null,
        /* hasPayments= */ false,
        /* inlineDelegation= */ null);
  }

  private static final class Client implements Requester {
    final int memberId;
    final @Nullable BigInteger limit;
    final List<Long> turns = new ArrayList<>();

    Client(int memberId, @Nullable BigInteger limit) {
      this.memberId = memberId;
      this.limit = limit;
    }

    @Override
    public int getOrganizationId() {
      return memberId;
    }

    @Override
    public void sendKeyTurns(List<Hash> transactionIds) {
      transactionIds.forEach(id -> turns.add(id.word0()));
    }
  }

  enum Rule {
    EXACT,
    IGNORES_TABLE,
    IGNORES_GENERATION,
    ACCEPTS_ONE_BLOCK_MORE
  }

  /** Two peers of a bank lag and restart, and clients repeat, delay and abandon their debits. */
  private static final class Run {
    private record Debit(int number, long units, Reservation reservation) {}

    private final Random random;
    private final Rule rule;
    private final Reservations[] peers = new Reservations[2];
    private final int[] recordedHeights = new int[2];
    private final List<Long> balancesByHeight = new ArrayList<>(List.of(100L));
    private final List<List<CommittedTransaction>> blocks = new ArrayList<>(List.of(List.of()));
    private final List<Debit> endorsed = new ArrayList<>();
    private final Set<Integer> decidedNumbers = new HashSet<>();
    private long nowNanos;
    private long lastTableId;
    private long lastDebitHeight;
    private int validCount;

    Run(int seed, Rule rule) {
      random = new Random(seed);
      this.rule = rule;
      Arrays.setAll(peers, _ -> new Reservations(random::nextLong, () -> nowNanos));
    }

    boolean findsOverdraft() {
      for (int step = 0; step < 3_000 && balancesByHeight.getLast() >= 0; step++) {
        nowNanos += random.nextLong(TimeUnit.MILLISECONDS.toNanos(100));
        int peerIndex = random.nextInt(5) / 4;
        switch (random.nextInt(4)) {
          case 0 -> commitBlock();
          case 1 -> advancePeer(peerIndex);
          default -> endorseDebit(peerIndex, step);
        }
      }
      return balancesByHeight.getLast() < 0;
    }

    private void endorseDebit(int peerIndex, int step) {
      int number = random.nextInt(8) == 0 ? random.nextInt(Math.max(0, step - 8), step + 1) : step;
      int lag = random.nextInt(random.nextInt(20) == 0 ? 300 : 3);
      // A snapshot can be one block ahead of the peer's commit listeners.
      int height = Math.clamp(recordedHeights[peerIndex] + 1L - lag, 0, blocks.size() - 1);
      long units = random.nextInt(40);
      try {
        endorsed.add(
            new Debit(
                number,
                units,
                reserve(
                    peers[peerIndex],
                    new Client(1 + number % 2, number % 2 == 0 ? null : BigInteger.valueOf(60)),
                    number,
                    height,
                    balancesByHeight.get(height),
                    units)));
      } catch (RequestFailure e) {
        assertThat(e.getFailure().getCode()).isIn(Failure.Code.KEY_BUSY, Failure.Code.BEHIND);
      }
    }

    private void advancePeer(int index) {
      if (random.nextInt(400) == 0) {
        peers[index] = new Reservations(random::nextLong, () -> nowNanos);
      }
      while (recordedHeights[index] < blocks.size() - 1 && random.nextInt(10) > 0) {
        recordedHeights[index]++;
        peers[index].recordBlock(recordedHeights[index], blocks.get(recordedHeights[index]));
      }
    }

    private void commitBlock() {
      int height = blocks.size();
      long balance = balancesByHeight.getLast() + (random.nextInt(6) == 0 ? 50 : 0);
      List<CommittedTransaction> verdicts = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0 && !endorsed.isEmpty(); count--) {
        Debit debit = endorsed.remove(random.nextInt(endorsed.size()));
        if (height > getExpiryHeight(debit.number()) || random.nextInt(10) == 0) {
          continue;
        }
        ValidityFlag flag = validateDebit(debit, height);
        balance -= flag == ValidityFlag.VALID ? debit.units() : 0;
        verdicts.add(createVerdict(debit.number(), flag));
      }
      balancesByHeight.add(balance);
      blocks.add(verdicts);
    }

    private ValidityFlag validateDebit(Debit debit, int height) {
      if (!decidedNumbers.add(debit.number())) {
        return ValidityFlag.DUPLICATE;
      }
      Reservation reservation = debit.reservation();
      long tableId =
          rule == Rule.IGNORES_GENERATION ? reservation.tableId() : reservation.getTableId(0, 0);
      long seenHeight = reservation.balanceHeight() + (rule == Rule.ACCEPTS_ONE_BLOCK_MORE ? 1 : 0);
      if (tableId != lastTableId && seenHeight < lastDebitHeight && rule != Rule.IGNORES_TABLE) {
        return ValidityFlag.READ_CONFLICT;
      }
      lastTableId = tableId;
      lastDebitHeight = height;
      validCount++;
      return ValidityFlag.VALID;
    }
  }
}
