package org.wuhollow.orderer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.orderer.assembly.PendingWork;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** The configuration updates whose submitters wait for a final block. */
final class UpdateSubmissions {
  private static final int MAX_WAITING_COUNT = 64;
  private static final int CHECKS_PER_SECOND = 10;

  private record Submission(
      SignedConfigurationUpdate update, Consumer<ConfigurationUpdateOutcome> callback) {}

  private final Scheduler scheduler;
  private final ConfigurationChain configurations;
  private final List<Submission> waiting = new ArrayList<>();
  private final Map<Integer, TokenBucket> bucketsByOrganization = new HashMap<>();

  UpdateSubmissions(Scheduler scheduler, ConfigurationChain configurations) {
    this.scheduler = scheduler;
    this.configurations = configurations;
  }

  /** Returns true if the update is to be ordered; otherwise {@code callback} has been called. */
  boolean submit(
      int organizationId,
      SignedConfigurationUpdate update,
      Consumer<ConfigurationUpdateOutcome> callback) {
    long nowMs = scheduler.getMonotonicTimeMs();
    TokenBucket bucket =
        bucketsByOrganization.computeIfAbsent(
            organizationId, _ -> new TokenBucket(CHECKS_PER_SECOND, CHECKS_PER_SECOND, nowMs));
    ConfigurationUpdateOutcome outcome =
        bucket.tryAcquire(1, nowMs) && waiting.size() < MAX_WAITING_COUNT
            ? findOutcome(update)
            : new ConfigurationUpdateOutcome.Unavailable(
                "too many configuration updates are submitted; retry later");
    if (outcome != null) {
      callback.accept(outcome);
      return false;
    }
    waiting.add(new Submission(update, callback));
    return true;
  }

  /** Answers all submitters after a change of configuration, which no waiting update survives. */
  void answerAll() {
    for (Submission submission : waiting) {
      submission.callback().accept(Objects.requireNonNull(findOutcome(submission.update())));
    }
    waiting.clear();
  }

  /** Returns null if the update applies to the current configuration. */
  private @Nullable ConfigurationUpdateOutcome findOutcome(SignedConfigurationUpdate update) {
    long height = configurations.findHeight(update);
    if (height > 0) {
      return new ConfigurationUpdateOutcome.Installed(height);
    }
    if (update.getSerializedSize() > PendingWork.MAX_UPDATE_BYTES) {
      return new ConfigurationUpdateOutcome.Refused(
          String.format(
              Locale.ROOT,
              "the update has %d bytes; the limit is %d",
              update.getSerializedSize(),
              PendingWork.MAX_UPDATE_BYTES));
    }
    if (!PendingWork.isCanonicalUpdate(update.toByteString())) {
      return new ConfigurationUpdateOutcome.Refused(
          "the signed update has unknown fields or too many approvals");
    }
    try {
      var _ = configurations.getCurrent().applyUpdate(update);
      return null;
    } catch (ConfigurationException | UnsupportedVersionException e) {
      return new ConfigurationUpdateOutcome.Refused(String.valueOf(e.getMessage()));
    }
  }
}
