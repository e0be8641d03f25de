package org.wuhollow.consensus.simulation;

import static org.wuhollow.consensus.simulation.SimulatedNetwork.Rule.DROP;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.EventQueue;

/** Draws faults. Any number of machines may crash, but at most f correct ones lose their disks. */
final class FaultInjector {
  private enum Fault {
    PARTITION,
    ONE_WAY_PARTITION,
    ISOLATE_LEADER,
    DROP_MESSAGE_KIND,
    DELAY_MESSAGE_KIND,
    CRASH,
    CRASH_AFTER_VOTE,
    CRASH_ALL,
    DISK_ERROR,
    OLD_DISK,
    OLD_DISK_AFTER_VOTE,
    EMPTY_DISK,
    PAUSE,
    SLOW_DISK,
    PEER_OUTAGE,
    OLD_DISK_AFTER_PEER_OUTAGE,
    ISOLATED_OLD_DISK
  }

  private static final List<BiPredicate<OrdererMessage, Message>> MESSAGE_KINDS =
      List.of(
          (_, body) -> isVote(body, Phase.PREPARE) || body instanceof Message.Certified,
          (_, body) -> isVote(body, Phase.COMMIT) || body instanceof Message.Certified,
          (_, body) -> isVote(body, Phase.COMMIT),
          (_, body) -> isVote(body, Phase.WISH),
          (_, body) -> body instanceof Message.PrePrepare,
          (_, body) -> body instanceof Message.ViewChange || body instanceof Message.NewView,
          (_, body) -> body instanceof Message.Heartbeat,
          (_, body) -> body instanceof Message.RejoinResponse,
          (_, body) -> body != null,
          (message, _) -> message.hasBatch() || message.hasPayloadResponse(),
          (message, _) -> message.hasCertificate(),
          (message, _) -> message.hasHeaderSignature() || message.hasBlockResponse());

  private final EventQueue events;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final List<Machine> machines;
  private final int maxDiskLossCount;
  private final Set<Integer> diskLossIds = new TreeSet<>();

  /** Each run uses a random subset, which reaches states that a uniform mix rarely does. */
  private final List<Fault> enabledFaults;

  FaultInjector(
      EventQueue events,
      SplittableRandom random,
      SimulatedNetwork network,
      List<Machine> machines,
      int maxDiskLossCount) {
    this.events = events;
    this.random = random;
    this.network = network;
    this.machines = machines;
    this.maxDiskLossCount = maxDiskLossCount;
    List<Fault> faults = List.of(Fault.values());
    this.enabledFaults =
        random.ints(random.nextInt(2, 8), 0, faults.size()).mapToObj(faults::get).toList();
  }

  void injectFault() {
    Machine machine = select(machines);
    long durationMs = random.nextInt(random.nextBoolean() ? 300 : 2_500);
    Fault fault = select(enabledFaults);
    Simulation.LOGGER.info(
        "{} ms: {} on {} for {} ms", events.getTimeMs(), fault, machine, durationMs);
    switch (fault) {
      case PARTITION -> {
        Predicate<Machine> side = drawSide();
        network.addRule(
            (from, to, _, _) -> side.test(from) != side.test(to) ? DROP : 0, durationMs);
      }
      case ONE_WAY_PARTITION -> {
        Predicate<Machine> side = drawSide();
        network.addRule(
            (from, to, _, _) -> side.test(from) && !side.test(to) ? DROP : 0, durationMs);
      }
      case ISOLATE_LEADER -> {
        int leaderId = machine.getLeaderId();
        network.addRule(
            (from, to, _, _) ->
                from.getOrdererId() == leaderId || to.getOrdererId() == leaderId ? DROP : 0,
            1_000 + durationMs);
      }
      case DROP_MESSAGE_KIND -> dropOrDelayMessageKind(DROP, durationMs);
      case DELAY_MESSAGE_KIND -> dropOrDelayMessageKind(random.nextInt(2_000), durationMs);
      case CRASH -> machine.crash(durationMs);
      case CRASH_AFTER_VOTE -> machine.runAfterNextCommitVote(() -> machine.crash(durationMs));
      case CRASH_ALL -> machines.forEach(each -> each.crash(random.nextLong(durationMs + 1)));
      case DISK_ERROR -> machine.failDiskAfter(random.nextInt(40));
      case OLD_DISK -> replaceDisk(machine, machine::restoreBackup, durationMs);
      case OLD_DISK_AFTER_VOTE ->
          machine.runAfterNextCommitVote(
              () -> replaceDisk(machine, machine::restoreBackup, durationMs / 10));
      case EMPTY_DISK -> replaceDisk(machine, machine::eraseDisk, durationMs);
      case PEER_OUTAGE -> machine.stopPeers(2 * durationMs);
      case OLD_DISK_AFTER_PEER_OUTAGE -> {
        machine.takeBackup();
        machine.stopPeers(1_000 + durationMs);
        machine.runAfterNextCommitVote(() -> restoreBesideSilentOrderers(machine));
      }
      case ISOLATED_OLD_DISK -> {
        machine.takeBackup();
        machine.runAfterNextCommitVote(() -> restoreBesideSilentOrderers(machine));
      }
      case PAUSE -> machine.pause(durationMs);
      case SLOW_DISK -> machine.delayDisk(random.nextInt(10, 300), durationMs);
    }
    if (random.nextInt(4) == 0) {
      select(machines).takeBackup();
    }
  }

  /** Separates each pair of twins, and gives every other machine one twin's side at random. */
  void splitTwins(long durationMs) {
    Predicate<Machine> side = drawSide();
    network.addRule(
        (from, to, _, _) ->
            (from.isByzantine() || to.isByzantine()) && side.test(from) != side.test(to) ? DROP : 0,
        durationMs);
  }

  private void dropOrDelayMessageKind(long delayMs, long durationMs) {
    BiPredicate<OrdererMessage, Message> kind = select(MESSAGE_KINDS);
    int sparedIndex = random.nextInt(machines.size());
    Predicate<Machine> isAffected =
        random.nextBoolean() ? drawSide() : machine -> machine.getIndex() != sparedIndex;
    network.addRule(
        (_, to, message, body) -> isAffected.test(to) && kind.test(message, body) ? delayMs : 0,
        durationMs);
  }

  private void replaceDisk(Machine machine, Runnable replacement, long downtimeMs) {
    machine.crash(downtimeMs);
    if (!machine.isByzantine() && diskLossIds.size() < maxDiskLossCount) {
      diskLossIds.add(machine.getOrdererId());
    }
    if (machine.isByzantine() || diskLossIds.contains(machine.getOrdererId())) {
      replacement.run();
    }
  }

  /** The rejoin rule then lacks answers, so that only the markers decide about the disk. */
  private void restoreBesideSilentOrderers(Machine machine) {
    replaceDisk(machine, machine::restoreBackup, 10);
    List<Integer> silentIds =
        Stream.generate(() -> select(machines).getOrdererId()).limit(maxDiskLossCount).toList();
    network.addRule(
        (from, to, _, _) ->
            (to.equals(machine) && silentIds.contains(from.getOrdererId())) ? DROP : 0,
        4_000);
  }

  private Predicate<Machine> drawSide() {
    int mask = random.nextInt();
    return machine ->
        machine.isByzantine() ? machine.isSecondTwin() : (mask >> machine.getIndex() & 1) == 1;
  }

  private <T> T select(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static boolean isVote(Message body, Phase phase) {
    return body instanceof Message.Vote vote && vote.statement().phase() == phase;
  }
}
