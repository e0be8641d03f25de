package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.routing.Orderer;
import org.wuhollow.client.internal.routing.OrdererRouter;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.SubmitResponse;

/**
 * A bundle that is resubmitted, unchanged, until its transactions have final statuses. No answer of
 * an orderer ends it: a refused bundle can still be ordered, and an accepted one dropped.
 */
final class PendingBundle {
  private static final long MAX_RETRY_AFTER_MS = 1_000;
  private static final long MAX_CHECK_INTERVAL_MS = 8_000;
  private static final long MAX_QUEUE_WAIT_MS = 5_000;
  // By then, the probes of a stall have got past two censors.
  static final long MIN_BACKLOG_STALL_MS = 2_500;
  // An orderer answers on admission, so this need not grow with the commit latency.
  static final long SILENCE_TIMEOUT_MS = 500;
  // Validators refuse a timestamp after 6 minutes, and that refusal is not final.
  private static final long MAX_AGE_MS = 240_000;
  // A peer drops a watch that has not been repeated for a minute.
  private static final long WATCH_RENEWAL_MS = 20_000;
  // Two censoring orderers in a row cost two timeouts, and no backoff.
  private static final int IMMEDIATE_RESUBMISSION_COUNT = 2;

  private final BundleSubmitter submitter;
  private final Topology topology;
  private final EventLoop loop;
  private final OrdererRouter router;
  private final ByteString bytes;
  private final Set<Attempt> attempts;
  private final long configurationNumber;
  private final long firstSendTimeMs;
  private final List<Orderer> triedOrderers = new ArrayList<>();
  private Orderer orderer;
  private EventLoop.Timer timer = EventLoop.Timer.NONE;
  private EventLoop.Timer silenceTimer = EventLoop.Timer.NONE;
  private EventLoop.Timer watchHedgeTimer = EventLoop.Timer.NONE;
  private String lastResponse = "has not answered";
  private long sendTimeMs;
  // The sending, or the last check in a stall. The wait for a stall is none in a queue.
  private long queueStartMs;
  private long watchTimeMs;
  private long overloadWaitMs;
  // Identifies the latest copy, so that an answer about an earlier one starts no second timer.
  private int sendCount;
  private int refusalCount;
  private int timeoutCount;
  private int checkCount;
  private long heightAtLastCheck = -1;
  private boolean isCommitRecorded;
  private boolean isCheckingStatus;
  private boolean isRenewingWatch;
  private boolean isOvertaken;
  private boolean isRefusedForLoad;

  /** Takes {@code attempts} over from the bundles that hold them now. */
  PendingBundle(
      BundleSubmitter submitter,
      ByteString bytes,
      List<Attempt> attempts,
      long configurationNumber) {
    this.submitter = submitter;
    this.topology = submitter.topology;
    this.loop = topology.getLoop();
    this.router = topology.getOrdererRouter();
    this.bytes = bytes;
    this.attempts = new LinkedHashSet<>(attempts);
    this.configurationNumber = configurationNumber;
    this.firstSendTimeMs = loop.getTimeMs();
    this.watchTimeMs = firstSendTimeMs;
    this.orderer = submitter.selectOrderer();
    for (Attempt attempt : attempts) {
      if (attempt.bundle != null) {
        attempt.bundle.removeAttempt(attempt);
      }
      attempt.bundle = this;
    }
  }

  void submit() {
    int sendNumber = ++sendCount;
    sendTimeMs = loop.getTimeMs();
    queueStartMs = sendTimeMs;
    heightAtLastCheck = -1;
    isOvertaken = false;
    submitter.acceptedBundles.removeBundle(this);
    submitter.heldBundles.removeBundle(this);
    lastResponse = "has not answered";
    enterStage(Stage.SUBMISSION);
    silenceTimer.cancel();
    if (timeoutCount < IMMEDIATE_RESUBMISSION_COUNT) {
      // In two steps, so that a client that was paused itself reads its responses in between.
      silenceTimer =
          loop.schedule(
              SILENCE_TIMEOUT_MS / 2,
              () -> silenceTimer = loop.schedule(SILENCE_TIMEOUT_MS / 2, this::resubmitIfSilent));
    }
    long copyTimeMs = sendTimeMs;
    orderer.submitBundle(
        bytes,
        configurationNumber,
        response -> {
          handleResponse(sendNumber, response);
          if (response.getStatus() == SubmitResponse.Status.ACCEPTED
              && loop.getTimeMs() - copyTimeMs < SILENCE_TIMEOUT_MS) {
            submitter.heldBundles.recordPromptAnswer(copyTimeMs, loop.getTimeMs());
          }
        });
    scheduleCheck(submitter.getCommitTimeoutMs());
  }

  void removeAttempt(Attempt attempt) {
    attempt.bundle = null;
    attempts.remove(attempt);
    if (attempts.isEmpty()) {
      timer.cancel();
      silenceTimer.cancel();
      watchHedgeTimer.cancel();
      submitter.heldBundles.removeBundle(this);
      submitter.acceptedBundles.removeBundle(this);
    }
  }

  void scheduleWatchHedge(Peer watchingPeer) {
    if (!attempts.isEmpty()) {
      long delayMs = firstSendTimeMs + submitter.getWatchHedgeDelayMs() - loop.getTimeMs();
      watchHedgeTimer =
          loop.schedule(
              Math.max(0, delayMs),
              () -> submitter.tracker.hedgeWatch(List.copyOf(attempts), watchingPeer));
    }
  }

  void recordCommit() {
    submitter.acceptedBundles.removeBundle(this);
    // A verdict that only a check has found measures the watching peer, not the orderer.
    if (!isCommitRecorded && !isCheckingStatus) {
      isCommitRecorded = true;
      submitter.recordCommit(firstSendTimeMs, timeoutCount > 0);
      // After a timeout it is unknown which copy committed.
      if (timeoutCount == 0) {
        orderer.recordCommit(sendTimeMs);
        submitter.acceptedBundles.checkOvertakenBundles(sendTimeMs, loop.getTimeMs());
      }
    }
  }

  Orderer getOrderer() {
    return orderer;
  }

  long getSendTimeMs() {
    return sendTimeMs;
  }

  void resubmitAfterFailure() {
    orderer.recordFailure();
    long silenceStartMs = loop.getTimeMs() - SILENCE_TIMEOUT_MS;
    boolean mayBePaused =
        orderer.isSilentSince(silenceStartMs) && !orderer.hasDisconnectedSince(sendTimeMs);
    boolean mayAllBePaused =
        mayBePaused
            && topology.getHeightAdvanceTimeMs() < silenceStartMs + SILENCE_TIMEOUT_MS / 2
            && !submitter.heldBundles.hasPromptAnswerSince(silenceStartMs);
    if (mayAllBePaused && !submitter.tryStartStallProbe()) {
      submitter.heldBundles.addBundle(this);
      waitThroughStall(submitter.getCommitTimeoutMs());
    } else if (mayBePaused && submitter.heldBundles.getResumptionDelayMs(loop.getTimeMs()) > 0) {
      waitThroughStall(submitter.getCommitTimeoutMs());
      handleOtherOrderersAnswer();
    } else {
      timeoutCount++;
      resubmit();
    }
  }

  void handleOtherOrderersAnswer() {
    long delayMs = submitter.heldBundles.getResumptionDelayMs(loop.getTimeMs());
    if (delayMs > 0) {
      silenceTimer.cancel();
      silenceTimer = loop.schedule(delayMs, this::resubmitIfStillSilent);
    } else {
      resubmitIfStillSilent();
    }
  }

  private void resubmitIfStillSilent() {
    if (orderer.isSilentSince(loop.getTimeMs() - SILENCE_TIMEOUT_MS)
        || orderer.hasDisconnectedSince(sendTimeMs)) {
      timeoutCount++;
      resubmit();
    }
  }

  private void waitThroughStall(long timeoutMs) {
    heightAtLastCheck = topology.getHeight();
    queueStartMs = loop.getTimeMs();
    scheduleCheck(timeoutMs);
  }

  /** Orderers have dropped such a bundle, so waiting for its timeout is useless. */
  void replaceAfterSecrecyChange() {
    if (!attempts.isEmpty() && submitter.predatesSecrecyChange(configurationNumber)) {
      resubmit();
    }
  }

  void checkAfterOvertaking() {
    submitter.acceptedBundles.removeBundle(this);
    isOvertaken = true;
    if (!isCheckingStatus) {
      timer.cancel();
      timer = loop.schedule(0, this::checkStatus);
    }
  }

  String describeProgress() {
    long stallMs = loop.getTimeMs() - topology.getHeightAdvanceTimeMs();
    // Without a quorum, the queues fill up. That is a consequence, and would suggest an overload.
    return isRefusedForLoad && stallMs > MIN_BACKLOG_STALL_MS
        ? "no block has been committed for "
            + stallMs / 1_000
            + " s; the orderers may lack a quorum"
        : "orderer " + orderer.getDefinition().getName() + " " + lastResponse;
  }

  private void enterStage(Stage stage) {
    long nowMs = loop.getTimeMs();
    String ordererName = orderer.getDefinition().getName();
    for (Attempt attempt : attempts) {
      attempt.operation.getTrace().enterStage(stage, nowMs);
      attempt.operation.getTrace().setOrderer(ordererName);
    }
  }

  private void handleResponse(int sendNumber, SubmitResponse response) {
    if (sendNumber != sendCount || attempts.isEmpty()) {
      return;
    }
    silenceTimer.cancel();
    isRefusedForLoad = response.getStatus() == SubmitResponse.Status.OVERLOADED;
    // A bundle that orderers refuse for load waits in the client instead of their queues.
    overloadWaitMs = isRefusedForLoad ? loop.getTimeMs() - firstSendTimeMs : overloadWaitMs;
    orderer.recordQueueTime(overloadWaitMs + Integer.toUnsignedLong(response.getQueueTimeMs()));
    submitter.checkReports();
    if (response.getStatus() == SubmitResponse.Status.ACCEPTED) {
      lastResponse = "accepted the bundle, but no block holds it";
      enterStage(Stage.COMMIT);
      if (timeoutCount < IMMEDIATE_RESUBMISSION_COUNT && !isCommitRecorded) {
        submitter.acceptedBundles.addBundle(this);
      }
      return;
    }
    lastResponse = "answered " + response.getStatus() + ": " + response.getMessage();
    if (isRefusedForLoad) {
      orderer.recordOverload();
    } else {
      orderer.recordFailure();
    }

    long retryAfterMs =
        refusalCount == 0 ? 0 : Math.clamp(response.getRetryAfterMs(), 0, MAX_RETRY_AFTER_MS);
    long delayMs =
        Math.max(retryAfterMs, Backoff.RETRY.drawDelayMs(refusalCount++, submitter.random));
    sendCount++;
    timer.cancel();
    timer = loop.schedule(delayMs, this::resubmit);
  }

  private void resubmitIfSilent() {
    if (orderer.isSilentSince(sendTimeMs)) {
      submitter.acceptedBundles.resubmitBundlesOf(orderer);
      resubmitAfterFailure();
    }
  }

  private void scheduleCheck(long timeoutMs) {
    Backoff backoff = new Backoff(timeoutMs, MAX_CHECK_INTERVAL_MS);
    long delayMs = backoff.getDelayMs(Math.max(0, timeoutCount - IMMEDIATE_RESUBMISSION_COUNT));
    timer.cancel();
    timer = loop.schedule(delayMs, this::checkStatus);
  }

  /** Asks another peer first, since the watching peer can be the one that is stuck. */
  private void checkStatus() {
    int sendNumber = sendCount;
    isCheckingStatus = true;
    checkCount++;
    watchTimeMs = loop.getTimeMs();
    submitter.tracker.watch(
        List.copyOf(attempts),
        submitter.tracker.getWatchingPeerIndex() + checkCount,
        peer -> {
          isCheckingStatus = false;
          if (sendNumber == sendCount && !attempts.isEmpty()) {
            handleTimeout();
          }
        });
  }

  /** A needless copy takes capacity just when the network is short of it. */
  private void handleTimeout() {
    long nowMs = loop.getTimeMs();
    long timeoutMs = submitter.getCommitTimeoutMs();
    long recentMs = nowMs - timeoutMs / 2;
    boolean mayBeInTransit =
        !isOvertaken
            && !orderer.hasDisconnectedSince(sendTimeMs)
            && !orderer.isSilentSince(nowMs - SILENCE_TIMEOUT_MS);
    boolean isBusy = submitter.isNetworkBusySince(sendTimeMs);
    if (nowMs - queueStartMs < MAX_QUEUE_WAIT_MS
        && ((mayBeInTransit && !isBusy && submitter.isQueued(sendTimeMs))
            || isInBacklogOfStall(nowMs))) {
      scheduleCheck(timeoutMs / 2);
    } else if (mayBeInTransit && isBusy && isInBusyLane(nowMs, timeoutMs)) {
      scheduleCheck(Math.min(timeoutMs / 2, 2 * SILENCE_TIMEOUT_MS));
    } else if (mayBeInTransit && !areBlocksArriving(recentMs) && !submitter.tryStartStallProbe()) {
      waitThroughStall(timeoutMs);
    } else {
      resubmitAfterFailure();
    }
  }

  /**
   * The lanes work off a stall at different speeds, so only a later bundle of the same orderer
   * shows that this one is lost.
   */
  private boolean isInBacklogOfStall(long nowMs) {
    return queueStartMs - sendTimeMs > MIN_BACKLOG_STALL_MS
        && heightAtLastCheck < topology.getHeight()
        && !orderer.hasDisconnectedSince(sendTimeMs)
        && !orderer.isSilentSince(nowMs - SILENCE_TIMEOUT_MS)
        && !orderer.hasCommittedBundleSentAfter(sendTimeMs + SILENCE_TIMEOUT_MS);
  }

  /**
   * While the network reports queues, a copy would lengthen them, and wait in another lane from the
   * start. A lane that commits earlier bundles is slow, and no censor. One that commits none is
   * tested with a few copies.
   */
  private boolean isInBusyLane(long nowMs, long timeoutMs) {
    if (orderer.hasCommittedBundleSentAfter(sendTimeMs + SILENCE_TIMEOUT_MS)) {
      return false;
    }
    long waitMs = nowMs - queueStartMs;
    return nowMs - orderer.getLastCommitTimeMs() < timeoutMs
        ? waitMs < 2 * MAX_QUEUE_WAIT_MS
        : waitMs < MAX_QUEUE_WAIT_MS
            && !submitter.hasCommittedBundleSentAfter(sendTimeMs + SILENCE_TIMEOUT_MS)
            && !submitter.tryStartStallProbe();
  }

  private boolean areBlocksArriving(long sinceMs) {
    return heightAtLastCheck < 0
        ? topology.getHeightAdvanceTimeMs() >= sinceMs
        : topology.getHeight() > heightAtLastCheck;
  }

  private void resubmit() {
    if (topology.getConfiguration().getNumber() > configurationNumber
        || loop.getTimeMs() - firstSendTimeMs > MAX_AGE_MS) {
      // An update or the age can void a transaction, and then no copy would ever get a verdict.
      submitter.cancelTransactions(List.copyOf(attempts));
      if (attempts.isEmpty()) {
        // A collector has returned the transactions to their clients.
        return;
      }
    }
    if (submitter.predatesSecrecyChange(configurationNumber)) {
      // Orderers refuse it, and a copy would show its values to a further member.
      sendCount++;
      silenceTimer.cancel();
      timer.cancel();
      submitter.acceptedBundles.removeBundle(this);
      submitter.heldBundles.removeBundle(this);
      timer = loop.schedule(submitter.getCommitTimeoutMs(), this::resubmit);
      renewWatch();
      return;
    }
    attempts.forEach(attempt -> attempt.operation.getTrace().countEvents(Event.RESUBMISSION, 1));
    orderer = selectNextOrderer();
    submit();
    renewWatch();
  }

  /** Overloaded orderers stay candidates, so two of them would pass the bundle back and forth. */
  private Orderer selectNextOrderer() {
    triedOrderers.add(orderer);
    Orderer untried = router.findAlternative(triedOrderers);
    if (untried != null) {
      return untried;
    }
    triedOrderers.clear();
    return router.selectAlternative(orderer);
  }

  /** While orderers refuse the bundle, no status check repeats the watch. */
  private void renewWatch() {
    if (!isRenewingWatch && loop.getTimeMs() - watchTimeMs > WATCH_RENEWAL_MS) {
      isRenewingWatch = true;
      submitter.tracker.watch(
          List.copyOf(attempts),
          0,
          peer -> {
            isRenewingWatch = false;
            watchTimeMs = loop.getTimeMs();
          });
    }
  }
}
