package org.wuhollow.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import org.wuhollow.bench.BenchException;

/** Reads the fields of one YAML mapping, and refuses unknown names and out-of-range values. */
final class FieldReader {
  private final JsonNode mapping;
  private final String prefix;

  /** The path is empty for the top-level mapping. */
  FieldReader(JsonNode mapping, String path, String... fieldNames) {
    this.mapping = mapping;
    this.prefix = path.isEmpty() ? "" : path + ".";
    String expected = String.join(", ", fieldNames);
    if (!mapping.isObject() && !mapping.isMissingNode()) {
      throw new BenchException(
          "%s must be a mapping with the fields %s"
              .formatted(path.isEmpty() ? "the workload" : path, expected));
    }
    for (var field : mapping.properties()) {
      if (!List.of(fieldNames).contains(field.getKey())) {
        throw new BenchException(
            "unknown field %s%s; the fields are %s".formatted(prefix, field.getKey(), expected));
      }
    }
  }

  FieldReader readMapping(String name, String... fieldNames) {
    return new FieldReader(mapping.path(name), prefix + name, fieldNames);
  }

  void requireField(String name) {
    if (!mapping.has(name)) {
      throw new BenchException("the field " + prefix + name + " is required");
    }
  }

  double readNumber(String name, double defaultValue, double minimum, double maximum) {
    JsonNode value = mapping.path(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.isNumber() || !(value.asDouble() >= minimum && value.asDouble() <= maximum)) {
      throw createError(name, "a number from " + format(minimum) + " to " + format(maximum));
    }
    return value.asDouble();
  }

  double readFraction(String name, double defaultValue) {
    return readNumber(name, defaultValue, 0, 1);
  }

  long readLong(String name, long defaultValue, long minimum, long maximum) {
    JsonNode value = mapping.path(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    boolean isLong = value.canConvertToExactIntegral() && value.canConvertToLong();
    if (!isLong || value.asLong() < minimum || value.asLong() > maximum) {
      throw createError(name, "an integer from " + minimum + " to " + maximum);
    }
    return value.asLong();
  }

  int readInt(String name, int defaultValue, int minimum, int maximum) {
    return Math.toIntExact(readLong(name, defaultValue, minimum, maximum));
  }

  boolean readBoolean(String name) {
    JsonNode value = mapping.path(name);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw createError(name, "true or false");
    }
    return value.asBoolean();
  }

  private BenchException createError(String name, String expected) {
    return new BenchException(
        "%s%s is %s; it must be %s".formatted(prefix, name, mapping.get(name), expected));
  }

  private static String format(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
