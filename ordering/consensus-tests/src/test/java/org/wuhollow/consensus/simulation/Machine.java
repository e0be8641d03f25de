package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.consensus.bft.BftConsensusFactory;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererListener;
import org.wuhollow.orderer.OrdererStatus;
import org.wuhollow.orderer.catchup.DiscardedChain;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.simulation.SimulatedScheduler;
import org.wuhollow.simulation.SimulatedSigner;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * A disk and the orderer processes that run on it, one after another. A Byzantine orderer is two
 * machines with one identity; they conceal their locks, and may skip the rejoin rule.
 */
final class Machine implements OrdererListener {
  enum Kind {
    CORRECT,
    FIRST_TWIN,
    SECOND_TWIN
  }

  static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;
  private static final int MAX_CLOCK_ERROR_MS = 20_000;
  private static final ThreadLocal<OrdererMetrics> DISCARDED_METRICS =
      ThreadLocal.withInitial(() -> new OrdererMetrics(new CompositeMeterRegistry()));

  private final World world;
  private final int index;
  private final int ordererId;
  private final Kind kind;
  private final List<Invariant> invariants;
  private InMemoryFileSystem disk = new InMemoryFileSystem();
  private InMemoryFileSystem backup = new InMemoryFileSystem();
  private SimulatedScheduler scheduler;

  /** Null while the machine is down. */
  private Orderer orderer;

  private int crashCount;
  private long transportConfigurationNumber;
  private Runnable commitVoteAction;
  private OptionalMarker falseMarker;
  private NetworkConfiguration recordedConfiguration;
  private DiscardedChain discardedChain = DiscardedChain.NONE;
  private boolean isDiskFailing;
  private boolean isDiskReplaced;
  private long slowDiskDelayMs;
  private long slowDiskEndTimeMs;

  // A broadcast is decoded once.
  private ByteString lastSentBytes;
  private Message lastSentMessage;

  Machine(World world, int index, int ordererId, Kind kind) {
    this.world = world;
    this.index = index;
    this.ordererId = ordererId;
    this.kind = kind;
    this.invariants = kind == Kind.CORRECT ? world.invariants() : List.of();
  }

  int getIndex() {
    return index;
  }

  int getOrdererId() {
    return ordererId;
  }

  boolean isByzantine() {
    return kind != Kind.CORRECT;
  }

  boolean isSecondTwin() {
    return kind == Kind.SECOND_TWIN;
  }

  boolean isCurrent() {
    return orderer != null && orderer.getStatus().isCurrent();
  }

  int getCrashCount() {
    return crashCount;
  }

  long getHeight() {
    return orderer == null ? -1 : orderer.getBlockSource().getHeight();
  }

  long getEpoch() {
    return orderer == null ? -1 : orderer.getConfiguration().getNumber();
  }

  int getLeaderId() {
    ConsensusStatus status = orderer == null ? null : orderer.getStatus().consensus();
    return status == null ? 0 : status.leaderId();
  }

  /** Runs the action on the orderer's event loop, unless the machine is down. */
  void call(Consumer<Orderer> action) {
    Orderer target = orderer;
    if (target != null) {
      scheduler.runTask(() -> action.accept(target));
    }
  }

  void receive(int senderId, OrdererMessage message) {
    call(target -> target.handleMessage(senderId, message));
  }

  /** Has no effect on a running machine. */
  void start() {
    if (scheduler != null && !scheduler.isStopped()) {
      return;
    }
    long clockErrorMs = world.random().nextInt(4) == 0 ? drawClockErrorMs() : 0;
    scheduler =
        new SimulatedScheduler(
            world.events(), WALL_CLOCK_ORIGIN_MS + clockErrorMs, this::drawDiskDelayMs, this::fail);
    scheduler.runTask(
        () -> {
          orderer =
              new Orderer(
                  createEnvironment(),
                  world.peers().createClient(getOrdererId(), scheduler),
                  world.peers().createLedgerClient(scheduler),
                  this);
          if (recordedConfiguration != null) {
            orderer.setLatestKnownConfiguration(recordedConfiguration);
          }
          try {
            orderer.setDiscardedChain(discardedChain);
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
          orderer.start();
          if (isByzantine() && world.random().nextBoolean()) {
            orderer.vouchForDisk();
          }
        });
  }

  /** Stops the process, and starts another after {@code downtimeMs}. Mostly cuts the power too. */
  void crash(long downtimeMs) {
    if (scheduler != null) {
      scheduler.stop();
    }
    orderer = null;
    switch (world.random().nextInt(isDiskFailing ? 4 : 5)) {
      case 0, 1 -> disk.crash();
      case 2, 3 -> disk.crash(world.random());
      default -> {}
    }
    isDiskFailing = false;
    int expectedCrashCount = ++crashCount;
    world
        .events()
        .schedule(
            downtimeMs,
            () -> {
              if (crashCount == expectedCrashCount) {
                start();
              }
            });
  }

  /** Runs the action as soon as the next COMMIT vote has left, before any pending fsync. */
  void runAfterNextCommitVote(Runnable action) {
    commitVoteAction = action;
  }

  void pause(long durationMs) {
    if (scheduler != null) {
      scheduler.pause(durationMs);
    }
  }

  void delayDisk(long delayMs, long durationMs) {
    slowDiskDelayMs = delayMs;
    slowDiskEndTimeMs = world.events().getTimeMs() + durationMs;
  }

  /** Makes the disk fail in the middle of whatever the orderer then writes. */
  void failDiskAfter(int operationCount) {
    disk.failAfterOperations(operationCount);
    isDiskFailing = true;
  }

  /**
   * Stops each peer of this orderer's organization with a high probability. Some lose their disk.
   */
  void stopPeers(long durationMs) {
    for (NodeDefinition peer : world.topology().configurations().getLast().getPeers(ordererId)) {
      if (world.random().nextInt(4) != 0) {
        world.peers().stopPeer(peer.getId(), durationMs);
      }
      if (world.random().nextInt(6) == 0) {
        world.peers().eraseMarker(peer.getId());
      }
    }
  }

  boolean hasActiveMarkers() {
    return orderer != null && orderer.getStatus().markerState() == MarkerState.ACTIVE;
  }

  /** Makes the orderer report {@code marker} for every other orderer, whatever it holds. */
  void setFalseMarker(OptionalMarker marker) {
    falseMarker = marker;
  }

  /** Gives the later processes an {@code updates.bin} that leads to {@code configuration}. */
  void recordConfiguration(NetworkConfiguration configuration) {
    recordedConfiguration = configuration;
  }

  void recordDiscardedChain(DiscardedChain chain) {
    discardedChain = chain;
  }

  void takeBackup() {
    backup = disk.copy();
  }

  /** Restores the backup as a snapshot, which nothing on the disk shows. */
  void restoreBackup() {
    replaceDisk(backup.copy());
  }

  void restoreBackupFiles() {
    replaceDisk(backup.copyFiles());
  }

  void eraseDisk() {
    replaceDisk(new InMemoryFileSystem());
  }

  boolean hasDiskLostMarker() {
    return disk.exists(Path.of("/data/consensus/epoch-" + getEpoch(), "disk_lost"));
  }

  /**
   * Returns whether the disk is correct and original, and no peer that needs its marker lacks it.
   */
  boolean canConfirmDisk() {
    NetworkConfiguration configuration = world.topology().configurations().get((int) getEpoch());
    return !isByzantine()
        && !isDiskReplaced
        && configuration.findOrderer(ordererId) != null
        && MarkerProtocol.listHolderPeerIds(configuration, ordererId).stream()
            .allMatch(peerId -> world.peers().hasMarker(peerId, ordererId));
  }

  InMemoryFileSystem getDisk() {
    return disk;
  }

  OrdererStatus getStatus() {
    return orderer.getStatus();
  }

  void vouchIfDiskIsOriginal() {
    if (isByzantine() || !isDiskReplaced) {
      call(Orderer::vouchForDisk);
    }
  }

  /** Ends all faults of this machine. */
  void clearFaults() {
    commitVoteAction = null;
    slowDiskEndTimeMs = 0;
    if (isDiskFailing) {
      crash(0);
    }
    start();
  }

  @Override
  public void onFinalBlock(long height, Block block) {
    invariants.forEach(invariant -> invariant.onFinalBlock(ordererId, height, block));
    world.peers().addBlock(height, block);
  }

  @Override
  public void onConfiguration(NetworkConfiguration configuration) {
    transportConfigurationNumber = configuration.getNumber();
  }

  long getTransportConfigurationNumber() {
    return transportConfigurationNumber;
  }

  @Override
  public String toString() {
    return "orderer " + ordererId + (isByzantine() ? " (" + kind + ")" : "");
  }

  String describeState() {
    return this
        + (orderer == null ? ": down" : ": height " + getHeight() + ", " + orderer.getStatus());
  }

  private void replaceDisk(InMemoryFileSystem newDisk) {
    disk = newDisk;
    isDiskReplaced = true;
    invariants.forEach(invariant -> invariant.onDiskReplaced(ordererId));
  }

  private OrdererEnvironment createEnvironment() {
    return new OrdererEnvironment(
        ordererId,
        world.topology().getGenesis(),
        world.ordererSettings(),
        List.of(
            new ObservedConsensusFactory(new BftConsensusFactory(world.bftSettings()), invariants)),
        new SimulatedSigner(ordererId),
        scheduler,
        this::send,
        disk,
        Path.of("/data"),
        world.random().split(),
        DISCARDED_METRICS.get());
  }

  private void send(int recipientId, OrdererMessage message) {
    if (falseMarker != null && message.hasSuspensionResponse()) {
      OrdererMessage.Builder lie = message.toBuilder();
      lie.getSuspensionResponseBuilder().setResponse(falseMarker);
      world.network().send(this, recipientId, lie.build(), null);
      return;
    }
    if (!message.hasConsensus()) {
      if (!isByzantine() || !world.adversary().withholdMessage(this, recipientId, message)) {
        world.network().send(this, recipientId, message, null);
      }
      return;
    }
    if (!message.getConsensus().equals(lastSentBytes)) {
      lastSentBytes = message.getConsensus();
      lastSentMessage = MessageCodec.decode(lastSentBytes);
      observeMessage(message.getEpoch(), lastSentMessage);
    }
    OrdererMessage sent = message;
    if (isByzantine()) {
      Message lie =
          world.adversary().rewriteMessage(ordererId, message.getEpoch(), lastSentMessage);
      sent = message.toBuilder().setConsensus(MessageCodec.encode(lie)).build();
    }
    world.network().send(this, recipientId, sent, lastSentMessage);
  }

  private void observeMessage(long epoch, Message message) {
    if (Simulation.LOGGER.isDebugEnabled()) {
      Simulation.LOGGER.debug(
          "{} ms: {} in epoch {}: {}", world.events().getTimeMs(), this, epoch, message);
    }
    invariants.forEach(invariant -> invariant.onMessageSent(ordererId, epoch, message));
    world.adversary().observeMessage(ordererId, epoch, message);
    if (commitVoteAction != null
        && message instanceof Message.Vote vote
        && vote.statement().phase() == Phase.COMMIT) {
      world.events().schedule(0, commitVoteAction);
      commitVoteAction = null;
    }
  }

  private void fail(RuntimeException failure) {
    if (isByzantine() || (isDiskFailing && failure instanceof UncheckedIOException)) {
      crash(world.random().nextInt(500));
      return;
    }
    InvariantViolation violation =
        new InvariantViolation("NoProcessFailure", this + ": " + failure);
    violation.initCause(failure);
    throw violation;
  }

  private long drawClockErrorMs() {
    return world.random().nextInt(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS);
  }

  private long drawDiskDelayMs() {
    return 1
        + world
            .random()
            .nextLong(world.events().getTimeMs() < slowDiskEndTimeMs ? slowDiskDelayMs : 3);
  }
}
