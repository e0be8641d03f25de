package org.wuhollow.orderer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.EpochState.Discarded;
import org.wuhollow.orderer.EpochState.NotMember;
import org.wuhollow.orderer.EpochState.Pending;
import org.wuhollow.orderer.EpochState.Running;
import org.wuhollow.orderer.RejoinGuard.Vouch;
import org.wuhollow.orderer.admission.AdmissionQueue;
import org.wuhollow.orderer.chain.OrderingMetadata;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;

/**
 * Makes every transition of the {@link EpochState}, and holds what one epoch passes to the next.
 */
final class EpochLifecycle implements AutoCloseable {
  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final EquivocationArchive equivocations;
  private final Supplier<Epoch> epochFactory;
  private final Runnable onStarted;
  private final EpochDirectories directories;
  private final CoalescingTimer startTimer;
  private final List<AdmissionQueue.Entry> carriedBundles = new ArrayList<>();

  private EpochState state = new Pending();
  private RejoinBasis basis = RejoinBasis.UNVERIFIED;

  /** Completes when the plugins of all ended epochs have released their directories. */
  private CompletableFuture<Void> pluginClosure = CompletableFuture.completedFuture(null);

  /** The directories of the epochs below this one have been deleted. */
  private long firstStoredEpoch;

  /** {@code onStarted} runs after each transition out of {@link Pending}. */
  EpochLifecycle(
      OrdererEnvironment environment,
      BlockStore store,
      EquivocationArchive equivocations,
      Supplier<Epoch> epochFactory,
      Runnable onStarted) {
    this.environment = environment;
    this.store = store;
    this.equivocations = equivocations;
    this.epochFactory = epochFactory;
    this.onStarted = onStarted;
    directories = new EpochDirectories(environment);
    startTimer = new CoalescingTimer(environment.scheduler(), this::startEpoch);
  }

  @Nullable Epoch findRunningEpoch() {
    return state instanceof Running(Epoch epoch) ? epoch : null;
  }

  /** Returns the operator's statement that applies to the running or the next epoch. */
  Vouch getVouch() {
    return state instanceof Running(Epoch epoch)
        ? epoch.getGuard().getRemainingVouch()
        : basis.getVouch();
  }

  /** For an orderer that a block above its stored chain adds. */
  void vouchForPeersInNextEpoch() {
    basis = RejoinBasis.VOUCHED_PEERS;
  }

  void startEpoch() {
    deleteEndedEpochs();
    if (getConfiguration().findOrderer(environment.selfId()) == null) {
      transitionTo(new NotMember());
    } else {
      store.flushNow();
      runEpoch(epochFactory.get());
    }
    carriedBundles.clear();
    onStarted.run();
  }

  private void runEpoch(Epoch epoch) {
    // The plugin can replay decisions inside its start, and their blocks must find the epoch.
    transitionTo(new Running(epoch));
    long number = getConfiguration().getNumber();
    try {
      epoch.start(directories.prepareDirectory(number), basis == RejoinBasis.CONTINUATION);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot start epoch " + number + ": " + e.getMessage(), e);
    }
    epoch.getOwnLane().addCarriedBundles(carriedBundles);
    if (basis.getVouch() != Vouch.NONE) {
      epoch.getGuard().acceptVouch(basis.getVouch());
    }
  }

  /** Must precede the append of the configuration block that has {@code header}. */
  void endEpoch(BlockHeader header) {
    Epoch ended = findRunningEpoch();
    transitionTo(new Pending());
    if (ended != null) {
      boolean isContinuation =
          basis == RejoinBasis.CONTINUATION
              || ended
                  .getConsensus()
                  .isFreshDecision(OrderingMetadata.decode(header).completedPosition());
      basis =
          isContinuation
              ? RejoinBasis.CONTINUATION
              : RejoinBasis.of(ended.getGuard().getRemainingVouch());
      retireEpoch(ended);
    }
    startTimer.scheduleWithin(0);
  }

  /** Forgets the bundles that the ended epoch has not ordered. Their clients replace them. */
  void dropCarriedBundles() {
    carriedBundles.clear();
  }

  /** Deletes the consensus state of {@code running}, with its decisions above the stored chain. */
  void discardEpoch(Epoch running) {
    transitionTo(new Discarded());
    basis = RejoinBasis.UNVERIFIED;
    retireEpoch(running);
    try {
      directories.markDiscarded(getConfiguration().getNumber());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot discard the consensus state: " + e.getMessage(), e);
    }
  }

  /** Returns whether a discarded epoch's directory is free for {@link #restartEpoch}. */
  boolean arePluginsClosed() {
    return pluginClosure.isDone();
  }

  void restartEpoch(Vouch vouch) {
    pluginClosure.join();
    transitionTo(new Pending());
    basis = RejoinBasis.of(vouch);
    startTimer.scheduleWithin(0);
  }

  void deleteEndedEpochs() {
    long currentEpoch = getConfiguration().getNumber();
    if (firstStoredEpoch < currentEpoch && arePluginsClosed()) {
      pluginClosure.join();
      try {
        directories.deleteEpochsBefore(currentEpoch);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot delete an ended epoch: " + e.getMessage(), e);
      }
      firstStoredEpoch = currentEpoch;
    }
  }

  private void transitionTo(EpochState next) {
    if (!state.canTransitionTo(next)) {
      throw new IllegalStateException("illegal transition from " + state + " to " + next);
    }
    state = next;
  }

  /** Closes the epoch of the current configuration, and keeps its bundles and proofs. */
  private void retireEpoch(Epoch retired) {
    carriedBundles.addAll(retired.getOwnLane().removeUnorderedBundles());
    equivocations.addProofs(getConfiguration().getNumber(), retired.getConsensus().getStatus());
    closeEpoch(retired);
  }

  private void closeEpoch(Epoch closed) {
    try {
      pluginClosure = CompletableFuture.allOf(pluginClosure, closed.closeAsync());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close the consensus plugin: " + e.getMessage(), e);
    }
  }

  private NetworkConfiguration getConfiguration() {
    return store.getConfigurations().getCurrent();
  }

  @Override
  public void close() {
    if (state instanceof Running(Epoch epoch)) {
      closeEpoch(epoch);
    }
    pluginClosure.join();
  }
}
