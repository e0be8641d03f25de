package org.wuhollow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The query parameters of a request. Each may appear once; a list is separated by commas. */
public final class Parameters {
  private final Map<String, String> valuesByName;

  private Parameters(Map<String, String> valuesByName) {
    this.valuesByName = valuesByName;
  }

  /** Refuses other names, because ignoring a misspelled filter would give a wrong answer. */
  public static Parameters parse(Request request, String... allowedNames) {
    Parameters parameters = parseAll(request.getQuery());
    for (String name : parameters.valuesByName.keySet()) {
      if (!Arrays.asList(allowedNames).contains(name)) {
        throw Problem.ofInvalidRequest(
            "unknown query parameter '%s'; this operation takes %s"
                .formatted(name, Arrays.asList(allowedNames)));
      }
    }
    return parameters;
  }

  /**
   * Returns the only parameter, {@code key}. Clients disagree on whether + is a space, and the
   * answer for the wrong key would call a committed operation never applied.
   */
  public static String parseIdempotencyKey(Request request) {
    String key = parse(request, "key").getText("key");
    if (Objects.requireNonNull(request.getQuery()).contains("+")) {
      throw Problem.ofInvalidRequest(
          "the + in query parameter 'key' is ambiguous; write %2B for a plus sign, or %20 for a space");
    }
    return key;
  }

  /** For a contract's arguments, whose names the SDK or the peer checks. */
  public static Parameters parseAll(@Nullable String query) {
    Map<String, String> valuesByName = new HashMap<>();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decodeComponent(parts[0]);
      if (!pair.isEmpty()
          && valuesByName.put(name, parts.length == 1 ? "" : decodeComponent(parts[1])) != null) {
        throw Problem.ofInvalidRequest("query parameter '" + name + "' appears more than once");
      }
      RequestBodies.checkArgumentCount(valuesByName.size());
    }
    return new Parameters(valuesByName);
  }

  /** Each character of {@code encoded} is one byte of the request. */
  static String decodeComponent(String encoded) {
    try {
      ByteString bytes = ByteString.copyFrom(URLDecoder.decode(encoded, ISO_8859_1), ISO_8859_1);
      if (bytes.isValidUtf8()) {
        return bytes.toStringUtf8();
      }
    } catch (IllegalArgumentException e) {
      // Reported below.
    }
    throw Problem.ofInvalidRequest("the URL is not percent-encoded UTF-8");
  }

  public static long parseInteger(String name, String text, long min, long max) {
    try {
      long value = Long.parseLong(text);
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Reported below, with the range.
    }
    throw Problem.ofInvalidRequest(
        String.format(
            Locale.ROOT, "%s is '%s', but must be an integer from %d to %d", name, text, min, max));
  }

  public Optional<String> findText(String name) {
    return Optional.ofNullable(valuesByName.get(name));
  }

  public String getText(String name) {
    return findText(name)
        .filter(text -> !text.isEmpty())
        .orElseThrow(() -> Problem.ofInvalidRequest("query parameter '" + name + "' is required"));
  }

  public Optional<Long> findInteger(String name, long min, long max) {
    return findText(name).map(text -> parseInteger(name, text, min, max));
  }

  public Set<String> getSet(String name) {
    return findText(name)
        .map(text -> Set.copyOf(Arrays.asList(text.split(",", -1))))
        .orElse(Set.of());
  }

  public Map<String, String> getAllExcept(String... names) {
    Map<String, String> others = new HashMap<>(valuesByName);
    Arrays.stream(names).forEach(others::remove);
    return others;
  }
}
