package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.SubmissionListener;

/**
 * The options of a call. They are headers, so that no name can collide with an argument.
 *
 * @param tokenWait supplies how long the call has waited for the look-up of its token
 */
record CallOptions(
    @Nullable String idempotencyKey,
    long minHeight,
    @Nullable Duration timeout,
    @Nullable String previewDigest,
    SubmissionListener submissionListener,
    Supplier<Duration> tokenWait) {
  static final long MAX_HEIGHT = 999_999_999_999_999_999L;
  private static final long MAX_TIMEOUT_SECONDS = 300;
  private static final int MAX_KEY_LENGTH = 128;

  CallOptions {
    if (idempotencyKey != null && !isValidKey(idempotencyKey)) {
      throw Problem.ofInvalidRequest(
          "Idempotency-Key must have 1 to 128 printable ASCII characters, and no space at either end");
    }
  }

  static CallOptions parse(Request request) {
    String seconds = request.findHeader("timeout-seconds");
    return new CallOptions(
        request.findHeader("idempotency-key"),
        parseHeight("Min-Height", request.findHeader("min-height")),
        seconds == null
            ? null
            : Duration.ofSeconds(
                Parameters.parseInteger("Timeout-Seconds", seconds, 1, MAX_TIMEOUT_SECONDS)),
        request.findHeader("preview-digest"),
        request.getSubmissionListener(),
        request::getTokenWait);
  }

  CallOptions applyItem(BatchItem item, SubmissionListener itemListener) {
    return new CallOptions(
        item.idempotencyKey(),
        Math.max(minHeight, parseHeight("min_height", item.minHeight())),
        timeout,
        previewDigest,
        itemListener,
        tokenWait);
  }

  CallOptions addTokenWait(Duration wait) {
    return new CallOptions(
        idempotencyKey,
        minHeight,
        timeout,
        previewDigest,
        submissionListener,
        () -> tokenWait.get().plus(wait));
  }

  /**
   * Returns what the wait for the token has left of the timeout, in whole seconds and at least 1.
   */
  Duration getRemainingTimeout(Duration defaultTimeout) {
    return Duration.ofSeconds(
        Math.max(1, getTimeout(defaultTimeout).toSeconds() - tokenWait.get().toSeconds()));
  }

  Duration getTimeout(Duration defaultTimeout) {
    return timeout == null ? defaultTimeout : timeout;
  }

  private static long parseHeight(String name, @Nullable String text) {
    return text == null ? 0 : Parameters.parseInteger(name, text, 0, MAX_HEIGHT);
  }

  /** HTTP strips outer spaces, so a batch item with them could not be repeated as one request. */
  private static boolean isValidKey(String key) {
    for (int index = 0; index < key.length(); index++) {
      if (key.charAt(index) < ' ' || key.charAt(index) > '~') {
        return false;
      }
    }
    return !key.isEmpty()
        && key.length() <= MAX_KEY_LENGTH
        && !key.startsWith(" ")
        && !key.endsWith(" ");
  }
}
