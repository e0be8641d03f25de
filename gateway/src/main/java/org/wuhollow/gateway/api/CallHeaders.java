package org.wuhollow.gateway.api;

import io.javalin.http.Context;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;

/** The options of a call. They are headers, so that no name can collide with an argument. */
final class CallHeaders {
  static final long MAX_HEIGHT = 999_999_999_999_999_999L;
  private static final long MAX_TIMEOUT_SECONDS = 300;
  private static final Pattern IDEMPOTENCY_KEY = Pattern.compile("[ -~]{1,128}");

  private CallHeaders() {}

  static long getMinHeight(Context context) {
    String text = context.header("Min-Height");
    return text == null ? 0 : Parameters.parseInteger("Min-Height", text, 0, MAX_HEIGHT);
  }

  static Duration getTimeout(Context context, Duration defaultTimeout) {
    String text = context.header("Timeout-Seconds");
    return text == null
        ? defaultTimeout
        : Duration.ofSeconds(
            Parameters.parseInteger("Timeout-Seconds", text, 1, MAX_TIMEOUT_SECONDS));
  }

  /** Returns the empty string if the request has no key. */
  static String getIdempotencyKey(Context context) {
    String key = context.header("Idempotency-Key");
    if (key != null && !IDEMPOTENCY_KEY.matcher(key).matches()) {
      throw Problem.ofInvalidRequest(
          "Idempotency-Key must have 1 to 128 printable ASCII characters");
    }
    return Objects.requireNonNullElse(key, "");
  }
}
