package org.wuhollow.grain;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.GrainKeys;

/** Parses the arguments that only reports have. */
final class ReportArguments {
  private enum Flag {
    TRUE,
    FALSE
  }

  private ReportArguments() {}

  static int getCallerId(Request request) {
    return request.context().getCaller().organization().id();
  }

  static int getOrganizationIdOrCaller(Request request, String name) {
    return request.arguments().isPresent(name)
        ? request.arguments().getOrganizationId(name)
        : getCallerId(request);
  }

  /** Accepts the organization in argument {@code name}, and without it all. */
  static IntPredicate parseOrganizationFilter(Request request, String name) {
    if (!request.arguments().isPresent(name)) {
      return unused -> true;
    }
    int expectedId = request.arguments().getOrganizationId(name);
    return id -> id == expectedId;
  }

  /** Accepts the argument currency, and without it all. */
  static Predicate<String> parseCurrencyFilter(Request request) {
    return request.arguments().isPresent("currency")
        ? request.arguments().getCurrency()::equals
        : unused -> true;
  }

  /** Returns the argument site, which one of {@code warehouseIds} must have registered. */
  static String getSite(Request request, List<Integer> warehouseIds) {
    String site = request.arguments().getIdentifier("site");
    if (warehouseIds.stream()
        .noneMatch(id -> request.context().get(GrainKeys.buildSiteKey(id, site)).isPresent())) {
      throw new ContractRejection(
          (warehouseIds.size() == 1
                  ? request.state().describeRecord("site", warehouseIds.getFirst(), site)
                      + " does not exist"
                  : "no warehouse has the site " + site)
              + "; the name is case-sensitive");
    }
    return site;
  }

  static boolean getFlag(Request request, String name) {
    return request.arguments().getConstant(name, Flag.class) == Flag.TRUE;
  }

  static <T extends Enum<T>> Optional<T> findConstant(Request request, String name, Class<T> type) {
    return request.arguments().isPresent(name)
        ? Optional.of(request.arguments().getConstant(name, type))
        : Optional.empty();
  }

  static long getTimeMs(Request request, String name, long defaultMs) {
    return request.arguments().isPresent(name)
        ? Math.max(0, request.context().getArguments().getTimeMs(name))
        : defaultMs;
  }

  static ZoneId getZone(Request request) {
    String text = request.context().getArguments().findText("time_zone").orElse("UTC");
    try {
      return ZoneId.of(text);
    } catch (DateTimeException unused) {
      throw new ContractRejection(
          "argument time_zone is '"
              + text
              + "', but must be a zone such as America/Chicago, or an offset such as -06:00");
    }
  }

  /** A date in the argument time_zone, from {@code startMs} up to but excluding {@code endMs}. */
  record Day(long startMs, long endMs) {
    static Day of(LocalDate date, ZoneId zone) {
      return new Day(
          date.atStartOfDay(zone).toInstant().toEpochMilli(),
          date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli());
    }
  }

  static Optional<Day> findDay(Request request, String name) {
    ZoneId zone = getZone(request);
    Optional<String> text = request.context().getArguments().findText(name);
    try {
      return text.map(LocalDate::parse).map(date -> Day.of(date, zone));
    } catch (DateTimeException | ArithmeticException unused) {
      throw new ContractRejection(
          "argument "
              + name
              + " is '"
              + text.orElseThrow()
              + "', but must be a date such as 2030-11-30");
    }
  }
}
