package org.wuhollow.orderer.catchup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.admission.LedgerQuota;
import org.wuhollow.orderer.runtime.NetworkClock;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.ChainStatus;
import org.wuhollow.protocol.replication.ChainStatus.LostBatchPhase;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Exchanges heights and clocks with the other orderers, whatever epoch each of them is in. */
public final class StatusExchange {
  private static final long IDLE_INTERVAL_MS = 1_000;
  private static final long MIN_ANSWER_INTERVAL_MS = 100;
  private static final long ISOLATION_TIMEOUT_MS = 15_000;

  /** An orderer that has sent no status for this long does not run. */
  private static final long SILENCE_TIMEOUT_MS = 5_000;

  /** How long after over f other orderers this one may finalize a block and still be current. */
  private static final long MAX_LAG_MS = 1_000;

  /** Statuses come four times a second, so these cover more than {@link #MAX_LAG_MS}. */
  private static final int MAX_UNREACHED_COUNT = 32;

  /** About two seconds of blocks, and what a {@code bft} replica buffers of proposals and votes. */
  private static final int FAR_BEHIND_BLOCK_COUNT = 64;

  private record Report(long height, long timeMs) {}

  private static final class Remote {
    final Deque<Report> unreachedReports = new ArrayDeque<>();
    long statusTimeMs = Long.MIN_VALUE;
    long nonce;
    long nextAnswerTimeMs = Long.MIN_VALUE;
    boolean isDiskAccepted;
    long height;
    int lostBatchPhaseNumber;
    long clockStampMs;
    long knownConfigurationNumber;

    /** The lowest height that it reported in answer to this start's nonce. */
    long answeredHeight = Long.MAX_VALUE;
  }

  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final LedgerQuota quota;
  private final NetworkClock clock;
  private final LongSupplier knownConfigurationNumber;
  private final long nonce;
  private final Map<Integer, Remote> remotes = new TreeMap<>();
  private long sentHeight = -1;
  private long sendTimeMs;
  private long receiveTimeMs;

  private boolean hasCaughtUp;
  private boolean isDiskAccepted;
  private LostBatchPhase lostBatchPhase = LostBatchPhase.NONE;

  public StatusExchange(
      OrdererEnvironment environment,
      BlockStore store,
      LedgerQuota quota,
      NetworkClock clock,
      LongSupplier knownConfigurationNumber) {
    this.knownConfigurationNumber = knownConfigurationNumber;
    this.clock = clock;
    this.quota = quota;
    this.environment = environment;
    this.store = store;
    this.nonce = environment.random().nextLong() | 1;
  }

  public void acceptStatus(int senderId, ChainStatus status) {
    quota.recordReport(
        senderId,
        status.getAdmissionRatesList(),
        store.getConfigurations().getCurrent(),
        environment.scheduler().getMonotonicTimeMs());
    Remote remote = remotes.computeIfAbsent(senderId, _ -> new Remote());
    clock.recordClock(senderId, status.getWallTimeMs(), status.getEchoedClockStampMs());
    remote.clockStampMs = status.getClockStampMs();
    remote.isDiskAccepted = status.getIsDiskAccepted();
    remote.height = status.getHeight();
    remote.knownConfigurationNumber = status.getKnownConfigurationNumber();
    remote.lostBatchPhaseNumber = status.getLostBatchPhaseValue();
    receiveTimeMs = environment.scheduler().getMonotonicTimeMs();
    remote.statusTimeMs = receiveTimeMs;
    remote.unreachedReports.removeIf(report -> report.height() > status.getHeight());
    if (remote.unreachedReports.isEmpty()
        || remote.unreachedReports.getLast().height() < status.getHeight()) {
      remote.unreachedReports.add(
          new Report(status.getHeight(), environment.scheduler().getMonotonicTimeMs()));
    }
    if (remote.unreachedReports.size() > MAX_UNREACHED_COUNT) {
      remote.unreachedReports.removeFirst();
    }
    if (status.getEchoedNonce() == nonce) {
      remote.answeredHeight = Math.min(remote.answeredHeight, status.getHeight());
    }
    if (remote.nonce != status.getNonce()) {
      remote.nonce = status.getNonce();
      answerNewNonce(senderId, remote);
    }
  }

  /** Two copies of one identity alternate nonces, and unlimited answers would then multiply. */
  private void answerNewNonce(int ordererId, Remote remote) {
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    if (nowMs >= remote.nextAnswerTimeMs) {
      remote.nextAnswerTimeMs = nowMs + MIN_ANSWER_INTERVAL_MS;
      sendStatus(ordererId);
    }
  }

  /** Sends the status to all others if it has changed, or if they have not had it for a while. */
  public void broadcastIfDue() {
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    if (sentHeight != store.getHeight() || !hasCaughtUp || nowMs - sendTimeMs >= IDLE_INTERVAL_MS) {
      sentHeight = store.getHeight();
      sendTimeMs = nowMs;
      listOtherIds().forEach(this::sendStatus);
    }
  }

  /**
   * Returns whether, with this orderer, a quorum has answered since this start with heights that
   * the store has reached. A false height only keeps its own sender from counting.
   */
  public boolean hasCaughtUp() {
    if (!hasCaughtUp) {
      int reachedCount = listOtherIds().size() - listAwaitedIds().size();
      hasCaughtUp = reachedCount + 1 >= store.getConfigurations().getCurrent().getOrdererQuorum();
    }
    return hasCaughtUp;
  }

  public void setDiskAccepted(boolean isAccepted) {
    if (isAccepted != isDiskAccepted) {
      isDiskAccepted = isAccepted;
      listOtherIds().forEach(this::sendStatus);
    }
  }

  public void setLostBatchPhase(LostBatchPhase phase) {
    if (phase != lostBatchPhase) {
      lostBatchPhase = phase;
      listOtherIds().forEach(this::sendStatus);
    }
  }

  /** Returns whether all others last reported at least {@code phase}, at the store's height. */
  public boolean haveAllReached(LostBatchPhase phase) {
    return listOtherIds().stream()
        .map(id -> remotes.getOrDefault(id, new Remote()))
        .allMatch(
            remote ->
                remote.height == store.getHeight()
                    && remote.lostBatchPhaseNumber >= phase.getNumber());
  }

  /** Returns whether every other orderer has sent a status since this start. */
  public boolean haveAllReported() {
    return remotes.keySet().containsAll(listOtherIds());
  }

  /** Returns whether a running orderer claims to know an update whose block the store lacks. */
  public boolean isLaterUpdateReported() {
    long number = store.getConfigurations().getCurrent().getNumber();
    return listOtherIds().stream()
        .map(remotes::get)
        .anyMatch(
            remote ->
                remote != null && !isSilent(remote) && remote.knownConfigurationNumber > number);
  }

  /** Returns whether all other orderers have been silent for {@link #ISOLATION_TIMEOUT_MS}. */
  public boolean isIsolated() {
    return environment.scheduler().getMonotonicTimeMs() - receiveTimeMs >= ISOLATION_TIMEOUT_MS
        && store.getConfigurations().getCurrent().getOrdererQuorum() > 1;
  }

  /** Returns whether all orderers run, or a quorum, with this one, whose disks are accepted. */
  public boolean canFormQuorum() {
    List<Remote> answered =
        listOtherIds().stream().map(remotes::get).filter(Objects::nonNull).toList();
    long acceptedCount = answered.stream().filter(remote -> remote.isDiskAccepted).count();
    return answered.size() == listOtherIds().size()
        || (isDiskAccepted
            && acceptedCount + 1 >= store.getConfigurations().getCurrent().getOrdererQuorum());
  }

  /** Returns whether a correct orderer has been ahead of this one for too long. */
  public boolean isLagging() {
    discardReportsOfSilentOrderers();
    long maxTimeMs = environment.scheduler().getMonotonicTimeMs() - MAX_LAG_MS;
    int aheadCount = 0;
    for (int ordererId : listOtherIds()) {
      Deque<Report> reports = remotes.getOrDefault(ordererId, new Remote()).unreachedReports;
      reports.removeIf(report -> report.height() <= store.getHeight());
      if (!reports.isEmpty() && reports.getFirst().timeMs() < maxTimeMs) {
        aheadCount++;
      }
    }
    return aheadCount >= store.getConfigurations().getCurrent().getHeaderSignatureThreshold();
  }

  /**
   * Returns whether a running correct orderer is so far ahead that only its final blocks close the
   * distance. Work on single batches and signatures would then slow both orderers.
   */
  public boolean isFarBehind() {
    return isReportedFinal(store.getHeight() + FAR_BEHIND_BLOCK_COUNT + 1);
  }

  /** Returns whether a running correct orderer has reported a final block at {@code height}. */
  public boolean isReportedFinal(long height) {
    NetworkConfiguration configuration = store.getConfigurations().getCurrent();
    int holderCount = 0;
    for (Map.Entry<Integer, Remote> entry : remotes.entrySet()) {
      if (entry.getValue().height >= height
          && !isSilent(entry.getValue())
          && configuration.findOrderer(entry.getKey()) != null) {
        holderCount++;
      }
    }
    return holderCount >= configuration.getHeaderSignatureThreshold();
  }

  /**
   * A running quorum either reaches the heights that the others have reported, or has given up
   * their blocks. A minority keeps the reports, since it may be cut off.
   */
  private void discardReportsOfSilentOrderers() {
    if (isQuorumRunning()) {
      remotes.values().stream()
          .filter(this::isSilent)
          .forEach(remote -> remote.unreachedReports.clear());
    }
  }

  /** Returns whether, with this orderer, a quorum of the stored configuration sends statuses. */
  public boolean isQuorumRunning() {
    long runningCount =
        listOtherIds().stream()
            .map(remotes::get)
            .filter(remote -> remote != null && !isSilent(remote))
            .count();
    return runningCount + 1 >= store.getConfigurations().getCurrent().getOrdererQuorum();
  }

  private boolean isSilent(Remote remote) {
    return remote.statusTimeMs < environment.scheduler().getMonotonicTimeMs() - SILENCE_TIMEOUT_MS;
  }

  /** Returns the orderers that have not answered, or whose height the store has not reached. */
  public List<Integer> listAwaitedIds() {
    return listOtherIds().stream()
        .filter(id -> remotes.getOrDefault(id, new Remote()).answeredHeight > store.getHeight())
        .toList();
  }

  public List<Integer> listOtherIds() {
    return store.getConfigurations().getCurrent().getOrderers().stream()
        .map(NodeDefinition::getId)
        .filter(id -> id != environment.selfId())
        .toList();
  }

  private void sendStatus(int ordererId) {
    Remote remote = remotes.getOrDefault(ordererId, new Remote());
    // Before the wall clock is read, so that a pause in between overstates the report's age.
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    ChainStatus.Builder status =
        ChainStatus.newBuilder()
            .setNonce(nonce)
            .setEchoedNonce(remote.nonce)
            .setHeight(store.getHeight())
            .setFirstHeight(store.getFirstHeight())
            .setIsDiskAccepted(isDiskAccepted)
            .setLostBatchPhase(lostBatchPhase)
            .setKnownConfigurationNumber(knownConfigurationNumber.getAsLong())
            .addAllAdmissionRates(quota.listRates(nowMs))
            .setClockStampMs(clock.readStampMs())
            .setEchoedClockStampMs(
                remote.clockStampMs == 0 ? 0 : remote.clockStampMs + nowMs - remote.statusTimeMs)
            .setWallTimeMs(environment.scheduler().getWallTimeMs());
    environment
        .sender()
        .send(ordererId, OrdererMessage.newBuilder().setChainStatus(status).build());
  }
}
