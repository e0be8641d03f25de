package org.wuhollow.gateway.http;

import io.javalin.http.Context;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** The query parameters of a request. Each may appear once; a list is separated by commas. */
public final class Parameters {
  private final Map<String, String> valuesByName;

  private Parameters(Map<String, String> valuesByName) {
    this.valuesByName = valuesByName;
  }

  /** Refuses other names, because ignoring a misspelled filter would give a wrong answer. */
  public static Parameters parse(Context context, String... allowedNames) {
    Parameters parameters = parseAll(context.queryString());
    for (String name : parameters.valuesByName.keySet()) {
      if (!Arrays.asList(allowedNames).contains(name)) {
        throw Problem.ofInvalidRequest(
            "unknown query parameter '%s'; this operation takes %s"
                .formatted(name, Arrays.asList(allowedNames)));
      }
    }
    return parameters;
  }

  /** For a contract's arguments, whose names the SDK or the peer checks. */
  public static Parameters parseAll(@Nullable String query) {
    MultiMap<String> decoded = new MultiMap<>();
    if (query != null) {
      try {
        UrlEncoded.decodeUtf8To(query, 0, query.length(), decoded::add, false, false, false);
      } catch (IllegalArgumentException e) {
        throw Problem.ofInvalidRequest("the query string is not percent-encoded UTF-8");
      }
    }
    Map<String, String> valuesByName = new HashMap<>();
    decoded.forEach(
        (name, values) -> {
          if (values.size() > 1) {
            throw Problem.ofInvalidRequest("query parameter '" + name + "' appears more than once");
          }
          valuesByName.put(name, values.getFirst());
        });
    return new Parameters(valuesByName);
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
