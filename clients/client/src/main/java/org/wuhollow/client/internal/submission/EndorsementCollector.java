package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.connection.ResponseLimits;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * Collects other organizations' endorsements with one request each, and submits the attempts as
 * they become complete. Complete attempts wait only briefly for the rest, so a slow organization
 * delays only the operations that need it. Nothing is submitted before {@link
 * #recordOwnEndorsement}.
 */
final class EndorsementCollector {
  // Covers the difference between the nearest and the farthest site.
  private static final long MIN_STRAGGLER_WAIT_MS = 100;
  private static final long MAX_STRAGGLER_WAIT_MS = 500;
  // Bare hashes stay in the ledger, at 33 bytes each. Past this, executing again is cheaper.
  private static final int FREE_BARE_HASH_COUNT = 16;
  private static final int MAX_BARE_HASHES_PER_TRANSACTION = 4;

  private final EventLoop loop;
  private final Topology topology;
  private final NetworkConfiguration configuration;
  private final RoundContext context;
  private final RoundListener listener;
  private final EndorsedSet endorsedSet;
  private final OrganizationSet requiredInBundle;
  private final long startTimeMs;
  // An attempt moves from incomplete to complete, or leaves both for good.
  private final BitSet incomplete = new BitSet();
  private final BitSet complete = new BitSet();
  private final int[] missingEndorsementCounts;
  private final Map<Integer, OrganizationRequest> openRequests = new LinkedHashMap<>();
  // The trailing organizations are asked once the leading ones have answered.
  private final Set<Integer> leadingIds = new HashSet<>();
  private final Set<Integer> trailingIds = new HashSet<>();
  // The attempts that debit an account which the caller's member does not guard, by its arbiter.
  private final Map<Integer, BitSet> foreignDebitsByArbiterId = new HashMap<>();
  // The rejections that will be dropped once all their arbiters have answered.
  private final Map<Integer, RetryCause> mismatchesByIndex = new LinkedHashMap<>();
  private EventLoop.@Nullable Timer stragglerTimer;

  EndorsementCollector(
      RoundContext context, NetworkConfiguration configuration, EndorsedSet endorsedSet) {
    this.topology = context.topology();
    this.loop = topology.getLoop();
    this.context = context;
    this.configuration = configuration;
    this.listener = context.listener();
    this.endorsedSet = endorsedSet;
    this.startTimeMs = loop.getTimeMs();
    this.missingEndorsementCounts = new int[endorsedSet.getSize()];
    OrganizationSet required = OrganizationSet.EMPTY;
    for (int index = 0; index < endorsedSet.getSize(); index++) {
      required = required.union(endorsedSet.getAttempt(index).result.requiredOrganizations());
    }
    this.requiredInBundle = required;
  }

  /** Asks for the results that the client's own peer computed at {@code executionHeight}. */
  void start(long executionHeight) {
    WitnessSelector selector = new WitnessSelector(topology, configuration, requiredInBundle);
    for (int index = 0; index < endorsedSet.getSize(); index++) {
      Attempt attempt = endorsedSet.getAttempt(index);
      if (attempt.operation.isDone()) {
        // Its endorsers would reserve funds for a transaction that is never submitted.
        continue;
      }
      WitnessSelector.Endorsers endorsers = selector.selectEndorsers(attempt, 0);
      RetryCause overload =
          endorsers.overload() != null
              ? endorsers.overload()
              : checkMemoryShares(attempt, endorsers.foreignIds());
      if (overload != null) {
        listener.retry(attempt.operation, overload);
        continue;
      }
      if (hasReservation(attempt) && !prepareReservations(index, endorsers.foreignIds())) {
        continue;
      }
      if (attempt.result.kind() == ResultKind.REJECTION && endorsers.foreignIds().size() > 1) {
        // Turns that are requested at once rarely coincide. All clients use the same order.
        leadingIds.add(Collections.min(endorsers.foreignIds()));
        trailingIds.addAll(endorsers.foreignIds());
      }
      long retainedBytes = attempt.estimateRetainedBytes();
      for (int id : endorsers.foreignIds()) {
        openRequests
            .computeIfAbsent(id, key -> new OrganizationRequest(key, executionHeight))
            .addAttempt(index, retainedBytes);
      }
      missingEndorsementCounts[index] = 1 + endorsers.foreignIds().size();
      incomplete.set(index);
      if (!endorsers.foreignIds().isEmpty()) {
        getTrace(index).enterStage(Stage.ENDORSEMENT, startTimeMs);
      }
    }
    sendRequests();
  }

  /**
   * The results that wait for one organization may take as much memory as is still free. So silent
   * organizations, however many, leave some for the operations that do not need them. Returns null
   * if no required organization exceeds that share.
   */
  private @Nullable RetryCause checkMemoryShares(Attempt attempt, List<Integer> foreignIds) {
    for (int id : foreignIds) {
      PeerGroup group = topology.getGroup(id);
      if (group.getAwaitedResultBytes() > listener.getFreeResultBytes()
          && attempt.result.requiredOrganizations().contains(id)) {
        String message =
            "the results that wait for organization "
                + group.getName()
                + " hold its share of the client's memory, "
                + group.getAwaitedResultBytes()
                + " bytes";
        return new RetryCause(RetryCause.Kind.LIMIT_REACHED, message, id);
      }
    }
    return null;
  }

  /**
   * A bank cannot release the reservation of a dropped attempt, which holds up other payments and
   * counts against the payer. So an attempt that is likely to fail gets none: it waits for a
   * required organization that is unreachable, and first asks the one that has last refused it. The
   * arbiter of an account that its member does not guard is otherwise asked last. Returns false if
   * the attempt has left the round.
   */
  private boolean prepareReservations(int index, List<Integer> foreignIds) {
    Attempt attempt = endorsedSet.getAttempt(index);
    OrganizationSet required = attempt.result.requiredOrganizations();
    for (int id : foreignIds) {
      PeerGroup group = topology.getGroup(id);
      if (required.contains(id) && !group.checkAvailability()) {
        listener.retry(
            attempt.operation,
            RetryCause.fromSilence(id, group).withRequiredOrganizations(required));
        return false;
      }
    }
    for (int id : foreignIds) {
      if (isRepeatFor(attempt, id)) {
        leadingIds.add(id);
        foreignIds.stream()
            .filter(otherId -> isDebitArbiter(attempt, otherId))
            .forEach(trailingIds::add);
      } else if (isForeignDebitArbiter(attempt, id)) {
        foreignDebitsByArbiterId.computeIfAbsent(id, key -> new BitSet()).set(index);
      }
    }
    return true;
  }

  private static boolean isRepeatFor(Attempt attempt, int organizationId) {
    List<Integer> refusingIds = attempt.operation.getRefusingOrganizationIds();
    return attempt.operation.hasConflicted()
        && !refusingIds.isEmpty()
        && refusingIds.getLast() == organizationId;
  }

  private boolean isForeignDebitArbiter(Attempt attempt, int organizationId) {
    return attempt.hasArbitratedKey(
        configuration,
        organizationId,
        entry -> AccountKeys.isDebitKey(entry.stateKey()) && !isOwnKey(entry.stateKey()));
  }

  private boolean isOwnKey(ByteString stateKey) {
    OrganizationSet guards =
        configuration.getGuardRules(StateKeys.getContractId(stateKey)).deriveGuards(stateKey);
    return guards != null && guards.contains(topology.getOrganizationId());
  }

  private boolean isDebitArbiter(Attempt attempt, int organizationId) {
    return attempt.hasArbitratedKey(
        configuration, organizationId, entry -> AccountKeys.isDebitKey(entry.stateKey()));
  }

  /** Sends the requests that are not sent yet, and that wait for no other. */
  private void sendRequests() {
    leadingIds.retainAll(openRequests.keySet());
    for (OrganizationRequest request : openRequests.values()) {
      if (request.call == null && !isTrailing(request) && !waitsForOtherEndorsers(request)) {
        request.indexes.and(incomplete);
        request.send();
      }
    }
  }

  private boolean isTrailing(OrganizationRequest request) {
    int id = request.organizationId;
    return !leadingIds.isEmpty() && !leadingIds.contains(id) && trailingIds.contains(id);
  }

  private boolean waitsForOtherEndorsers(OrganizationRequest request) {
    return foreignDebitsByArbiterId.containsKey(request.organizationId)
        && openRequests.values().stream()
            .anyMatch(other -> !selectDebitsAwaiting(request, other).isEmpty());
  }

  /**
   * Returns the foreign debits for which {@code arbiter} waits until {@code other} has answered. It
   * waits for no request that can itself wait, so that there is no cycle.
   */
  private BitSet selectDebitsAwaiting(OrganizationRequest arbiter, OrganizationRequest other) {
    BitSet indexes = selectDebitsNeeding(arbiter, other);
    if (!indexes.isEmpty() && (isTrailing(other) || canWait(other))) {
      indexes.clear();
    }
    return indexes;
  }

  private boolean canWait(OrganizationRequest request) {
    return request.call == null
        && foreignDebitsByArbiterId.containsKey(request.organizationId)
        && openRequests.values().stream()
            .anyMatch(other -> !selectDebitsNeeding(request, other).isEmpty());
  }

  /**
   * Of two arbiters, one must reserve first. So this omits the attempts with a foreign debit at
   * both, and those of which the other arbiter is only a witness.
   */
  private BitSet selectDebitsNeeding(OrganizationRequest arbiter, OrganizationRequest other) {
    BitSet indexes = new BitSet();
    BitSet debits = foreignDebitsByArbiterId.get(arbiter.organizationId);
    if (debits != null && arbiter.call == null) {
      indexes.or(debits);
      indexes.and(other.indexes);
      indexes.and(incomplete);
      BitSet otherDebits = foreignDebitsByArbiterId.get(other.organizationId);
      if (otherDebits != null) {
        indexes.andNot(otherDebits);
        for (int index : indexes.stream().toArray()) {
          OrganizationSet required = endorsedSet.getAttempt(index).result.requiredOrganizations();
          indexes.set(index, required.contains(other.organizationId));
        }
      }
    }
    return indexes;
  }

  /**
   * Gives the debits that wait for {@code slow} their own round, if they hold up other attempts.
   */
  private void separateDebitsAwaiting(OrganizationRequest slow) {
    BitSet separated = new BitSet();
    for (OrganizationRequest arbiter : openRequests.values()) {
      if (arbiter.indexes.stream().anyMatch(i -> incomplete.get(i) && !slow.indexes.get(i))) {
        separated.or(selectDebitsAwaiting(arbiter, slow));
      }
    }
    if (!separated.isEmpty()) {
      incomplete.andNot(separated);
      listener.regroup(
          endorsedSet.getAttempts(separated).stream().map(attempt -> attempt.operation).toList(),
          0);
    }
  }

  /** Reports that the set holds the verified endorsement of the client's own peer. */
  void recordOwnEndorsement() {
    long nowMs = loop.getTimeMs();
    for (int index = 0; index < endorsedSet.getSize(); index++) {
      countEndorsement(index, nowMs);
    }
    advance();
  }

  List<RoundOperation> listRemainingOperations() {
    return endorsedSet.getAttempts(incomplete).stream().map(attempt -> attempt.operation).toList();
  }

  /**
   * Discards all attempts without a call of the listener. Replaces {@link #recordOwnEndorsement}.
   */
  void cancel() {
    incomplete.clear();
    advance();
  }

  private void countEndorsement(int index, long nowMs) {
    if (--missingEndorsementCounts[index] == 0 && incomplete.get(index)) {
      incomplete.clear(index);
      complete.set(index);
      getTrace(index).enterStage(Stage.STRAGGLERS, nowMs);
    }
  }

  private TraceRecorder getTrace(int index) {
    return endorsedSet.getAttempt(index).operation.getTrace();
  }

  /** An arbiter that is asked late must not reserve funds for an operation that has ended. */
  private void dropEndedAttempts() {
    for (OrganizationRequest request : openRequests.values()) {
      if (request.call == null) {
        request.indexes.stream()
            .filter(index -> endorsedSet.getAttempt(index).operation.isDone())
            .forEach(incomplete::clear);
      }
    }
  }

  private void advance() {
    mismatchesByIndex.forEach(
        (index, cause) -> {
          if (openRequests.values().stream().noneMatch(request -> request.indexes.get(index))) {
            dropAttempt(index, cause);
          }
        });
    dropEndedAttempts();
    openRequests.values().removeIf(OrganizationRequest::cancelIfUnneeded);
    sendRequests();
    if (complete.isEmpty()) {
      return;
    }
    if (openRequests.values().stream().noneMatch(OrganizationRequest::isResponsive)) {
      submitComplete();
    } else if (stragglerTimer == null) {
      long elapsedMs = loop.getTimeMs() - startTimeMs;
      // An endorser that waits for its next root is no straggler.
      long rootWaitMs = RootWindows.computeMaxWindowMs(configuration) * 3 / 2 - elapsedMs;
      stragglerTimer =
          loop.schedule(
              Math.max(
                  rootWaitMs, Math.clamp(elapsedMs, MIN_STRAGGLER_WAIT_MS, MAX_STRAGGLER_WAIT_MS)),
              this::submitComplete);
    }
  }

  private void submitComplete() {
    if (stragglerTimer != null) {
      stragglerTimer.cancel();
      stragglerTimer = null;
    }
    // An operation that has timed out was reported as unable to commit, so its salt must stay
    // secret.
    for (int index : complete.stream().toArray()) {
      complete.set(index, !endorsedSet.getAttempt(index).operation.isDone());
    }
    while (!complete.isEmpty()) {
      BitSet indexes = endorsedSet.selectFittingPrefix(complete);
      complete.andNot(indexes);
      List<Attempt> attempts = endorsedSet.getAttempts(indexes);
      int bareHashCount = endorsedSet.getSize() - attempts.size();
      if (bareHashCount > FREE_BARE_HASH_COUNT + MAX_BARE_HASHES_PER_TRANSACTION * attempts.size()
          && attempts.stream().noneMatch(EndorsementCollector::hasReservation)) {
        listener.regroup(attempts.stream().map(attempt -> attempt.operation).toList(), 0);
      } else {
        listener.submitBundle(endorsedSet, indexes, configuration.getNumber());
      }
    }
  }

  /** An abandoned reservation blocks its funds for a second, also for the operation's repeat. */
  private static boolean hasReservation(Attempt attempt) {
    return attempt.result.keys().stream().anyMatch(key -> AccountKeys.isDebitKey(key.stateKey()));
  }

  private void dropAttempt(int index, RetryCause cause) {
    if (incomplete.get(index)) {
      incomplete.clear(index);
      Attempt attempt = endorsedSet.getAttempt(index);
      listener.retry(
          attempt.operation,
          cause.withRequiredOrganizations(attempt.result.requiredOrganizations()));
    }
  }

  /** The request to one organization. */
  private final class OrganizationRequest implements PeerCall.Listener {
    private final int organizationId;
    private final long executionHeight;
    private final PeerGroup group;
    private final BitSet indexes = new BitSet();
    private @Nullable PeerCall call;
    private int startInFlightCount;
    private long sendTimeMs;
    private long resultBytes;

    OrganizationRequest(int organizationId, long executionHeight) {
      this.organizationId = organizationId;
      this.executionHeight = executionHeight;
      this.group = topology.getGroup(organizationId);
    }

    void addAttempt(int index, long retainedBytes) {
      indexes.set(index);
      resultBytes += retainedBytes;
      group.addAwaitedResultBytes(retainedBytes);
    }

    private void releaseResultBytes() {
      group.addAwaitedResultBytes(-resultBytes);
      resultBytes = 0;
    }

    void send() {
      // Waiting for executionHeight would add the lag of the slowest endorser to every bundle.
      long minHeight = Math.max(0, executionHeight - topology.getMaxEndorserLag());
      boolean needsClaims = false;
      boolean hasDebit = false;
      for (Attempt attempt : endorsedSet.getAttempts(indexes)) {
        boolean hasConflicted = attempt.operation.hasConflicted();
        minHeight =
            Math.max(
                minHeight,
                hasConflicted ? executionHeight : attempt.getReadHeight(executionHeight));
        hasDebit = hasDebit || isDebitArbiter(attempt, organizationId);
        needsClaims =
            needsClaims
                || attempt.hasArbitratedKey(
                    configuration,
                    organizationId,
                    entry -> hasConflicted || (!entry.isRead() && group.hasExactReaders()));
      }
      EndorseRequest request = endorsedSet.createRequest(indexes);
      sendTimeMs = loop.getTimeMs();
      group.getEndorsementLimit().setClientCount(context.advice().getClientCount());
      startInFlightCount = group.getEndorsementLimit().acquire(indexes.cardinality());
      call =
          PeerCall.start(
              loop,
              (hasDebit
                      ? group.createDebitRoute(indexes.cardinality())
                      : group.createEndorsementRoute(needsClaims, true))
                  .withInstalledContract(
                      endorsedSet.getAttempt(0).proposal.isInstalled(configuration)),
              SessionRequest.newBuilder().setMinHeight(minHeight).setEndorse(request).build(),
              this);
      traceCall();
    }

    private void traceCall() {
      for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
        if (call != null && incomplete.get(index)) {
          getTrace(index).setPeer(call.getFirstPeerName());
        }
      }
    }

    private void closeRequest() {
      openRequests.remove(organizationId);
      releaseResultBytes();
      group.getEndorsementLimit().release(indexes.cardinality());
      traceCall();
      int hedgeCount = call == null ? 0 : call.getHedgeCount();
      if (hedgeCount > 0) {
        indexes.stream().forEach(index -> getTrace(index).countEvents(Event.HEDGE, hedgeCount));
      }
    }

    boolean cancelIfUnneeded() {
      boolean isUnneeded = !indexes.intersects(incomplete);
      if (isUnneeded) {
        releaseResultBytes();
      }
      if (isUnneeded && call != null) {
        call.cancel();
        group.getEndorsementLimit().release(indexes.cardinality());
      }
      return isUnneeded;
    }

    boolean isResponsive() {
      return group.checkAvailability() && !group.isMuchSlowerThan(topology.getOwnGroup());
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      EndorseResponse endorse = response.getEndorse();
      if (endorse.getOutcomesCount() != indexes.cardinality()) {
        return false;
      }
      BitSet subset = new BitSet();
      int position = 0;
      for (int index : indexes.stream().toArray()) {
        subset.set(index, !endorse.getOutcomes(position++).hasFailure());
      }
      return subset.isEmpty()
          || endorsedSet.addEndorsement(peer, endorse.getRootSignature(), subset);
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      closeRequest();
      long nowMs = loop.getTimeMs();
      group
          .getEndorsementLimit()
          .recordCompletions(indexes.cardinality(), startInFlightCount, nowMs - sendTimeMs);
      WitnessSelector selector = new WitnessSelector(topology, configuration, requiredInBundle);
      int refusalCount = 0;
      int position = 0;
      for (int index : indexes.stream().toArray()) {
        ProposalOutcome outcome = response.getEndorse().getOutcomes(position++);
        if (isShortOfFunds(index, outcome.getFailure(), response.getHeight())) {
          reportUnavailableFunds(index, outcome.getFailure());
        } else if (outcome.hasFailure()
            && !isIrreproducible(index, outcome.getFailure(), response.getHeight())) {
          Attempt attempt = endorsedSet.getAttempt(index);
          RetryCause cause =
              interpretRefusal(attempt, peer, outcome.getFailure(), response.getHeight());
          refusalCount += cause.kind() == RetryCause.Kind.KEY_BUSY ? 0 : 1;
          boolean isReplaced =
              Failures.isPeerFault(outcome.getFailure()) && isReplaceable(selector, index);
          if (attempt.result.kind() == ResultKind.REJECTION
              && outcome.getFailure().getCode() == Failure.Code.RESULT_MISMATCH) {
            // This arbiter holds its keys, but another's keep changing until that is asked too.
            mismatchesByIndex.put(index, cause);
          } else {
            dropAttempt(index, isReplaced ? cause.toReroute() : cause);
          }
        } else {
          countEndorsement(index, nowMs);
        }
      }
      group.recordEndorsements(indexes.cardinality(), refusalCount);
      advance();
    }

    /**
     * Returns whether an arbiter differs from a rejection's record again, although the record is
     * not behind it. It lacks the caller's secrets, so a repeat would differ too. It holds the keys
     * nevertheless, and the record is valid without its endorsement.
     */
    private boolean isIrreproducible(int index, Failure failure, long height) {
      Attempt attempt = endorsedSet.getAttempt(index);
      return attempt.result.kind() == ResultKind.REJECTION
          && failure.getCode() == Failure.Code.RESULT_MISMATCH
          && height <= executionHeight
          && attempt.operation.getRefusingOrganizationIds().contains(organizationId);
    }

    @Override
    public void onFailure(Failure failure) {
      closeRequest();
      // An organization whose peers all lag is not keeping up, and waiting for it has no bound.
      boolean isLagging = failure.getCode() == Failure.Code.BEHIND && group.areAllPeersBehind();
      RetryCause cause =
          RetryCause.fromPeerFailure(
              isLagging ? failure.toBuilder().setCode(Failure.Code.OVERLOADED).build() : failure,
              organizationId,
              group);
      group.recordEndorsements(indexes.cardinality(), indexes.cardinality());
      replaceAsWitness(cause);
      indexes.stream().forEach(index -> dropAttempt(index, cause));
      advance();
    }

    @Override
    public void onSlow() {
      leadingIds.remove(organizationId);
      RetryCause cause = RetryCause.fromSilence(organizationId, group);
      replaceAsWitness(cause);
      separateDebitsAwaiting(this);
      for (int index : indexes.stream().filter(incomplete::get).toArray()) {
        listener.onDelay(endorsedSet.getAttempt(index).operation, cause);
      }
      traceCall();
      advance();
    }

    /** A bundle holds one endorsement per peer, so another witness needs another round. */
    private void replaceAsWitness(RetryCause cause) {
      WitnessSelector selector = new WitnessSelector(topology, configuration, requiredInBundle);
      for (int index : indexes.stream().filter(incomplete::get).toArray()) {
        if (isReplaceable(selector, index)) {
          dropAttempt(index, cause.toReroute());
        }
      }
    }

    /**
     * A peer below the execution's height can lack a confirmed credit. Its answer counts as a
     * conflict, whose next attempt requires that height.
     */
    private boolean isShortOfFunds(int index, Failure failure, long height) {
      return failure.getCode() == Failure.Code.FUNDS_UNAVAILABLE
          && height >= executionHeight
          && endorsedSet.getAttempt(index).result.requiredOrganizations().contains(organizationId);
    }

    private void reportUnavailableFunds(int index, Failure failure) {
      if (incomplete.get(index)) {
        incomplete.clear(index);
        String message =
            "organization "
                + group.getName()
                + " reports that an account does not cover the payment ("
                + failure.getMessage()
                + ")";
        listener.refuseForFunds(endorsedSet.getAttempt(index).operation, message);
      }
    }

    private boolean isReplaceable(WitnessSelector selector, int index) {
      List<Integer> ids =
          selector.selectEndorsers(endorsedSet.getAttempt(index), organizationId).foreignIds();
      return !ids.contains(organizationId)
          && ids.stream().allMatch(id -> topology.getGroup(id).checkAvailability());
    }

    /** Another organization's refusal is never final: it may be ahead, or it may lie. */
    private RetryCause interpretRefusal(Attempt attempt, Peer peer, Failure failure, long height) {
      String message =
          "organization "
              + group.getName()
              + " did not endorse: "
              + ResponseLimits.truncateMessage(failure.getMessage());
      Authorization authorization = attempt.proposal.authorization();
      if (failure.getCode() == Failure.Code.UNAUTHORIZED && authorization.isDelegated()) {
        listener.onDelegationRefused(attempt.operation, authorization);
        return new RetryCause(RetryCause.Kind.DELEGATION_REFUSED, message, organizationId);
      }
      if (Failures.isPeerFault(failure)) {
        peer.recordFailure();
        RetryCause cause = RetryCause.fromPeerFailure(failure, organizationId, group);
        return group.checkAvailability() ? cause.toReroute() : cause;
      }
      if (failure.getCode() == Failure.Code.RESULT_MISMATCH && height == executionHeight) {
        // Equal states gave different results, so ask another of its peers next time.
        peer.recordFailure();
      }
      if (failure.getCode() != Failure.Code.KEY_BUSY
          && height > topology.getHeight()
          && attempt.operation.hasConflicted()) {
        // The own peer can be cut off. Only another own peer can show that.
        topology.getHeightSurvey().surveyInBackground();
      }
      // A mere witness has no key to give a turn on.
      boolean isInvolved =
          attempt.result.requiredOrganizations().contains(organizationId)
              || attempt.hasArbitratedKey(configuration, organizationId, entry -> true);
      return isInvolved
          ? RetryCause.createConflict(
              failure.getCode(), message, organizationId, attempt.proposal.transactionId())
          : new RetryCause(RetryCause.Kind.CONFLICT, message, organizationId);
    }
  }
}
