package org.wuhollow.core.config;

import static org.wuhollow.core.config.ConfigurationException.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.wuhollow.protocol.CommodityEntry;
import org.wuhollow.protocol.Configuration;

/** The rules for the table of commodities, which earlier rules versions ignore. */
public final class CommodityRules {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,31}");
  private static final int MAX_ENTRY_COUNT = 256;
  private static final int MAX_POUNDS_PER_BUSHEL = 1_000;
  private static final int MAX_BASIS_POINTS = 10_000;

  private CommodityRules() {}

  public static List<CommodityEntry> listEntriesInForce(Configuration configuration) {
    return RulesFeature.COMMODITIES.isActiveUnder(configuration.getRulesVersion())
        ? configuration.getCommoditiesList()
        : List.of();
  }

  static void validate(Configuration configuration) {
    List<CommodityEntry> entries = listEntriesInForce(configuration);
    require(
        entries.size() <= MAX_ENTRY_COUNT,
        "the configuration has more than %d commodities",
        MAX_ENTRY_COUNT);
    Set<String> names = new HashSet<>();
    for (CommodityEntry entry : entries) {
      require(
          NAME.matcher(entry.getName()).matches(), "the name of a commodity must match %s", NAME);
      require(names.add(entry.getName()), "commodity %s is listed twice", entry.getName());
      require(
          entry.getPoundsPerBushel() >= 1 && entry.getPoundsPerBushel() <= MAX_POUNDS_PER_BUSHEL,
          "pounds_per_bushel of %s must be from 1 to %d",
          entry.getName(),
          MAX_POUNDS_PER_BUSHEL);
      require(
          Integer.compareUnsigned(entry.getBaseMoistureBasisPoints(), MAX_BASIS_POINTS) <= 0,
          "the base moisture of %s must be from 0 to 100 percent",
          entry.getName());
    }
  }

  static void checkTransition(Configuration current, Configuration next) {
    for (CommodityEntry entry : listEntriesInForce(current)) {
      require(
          next.getCommoditiesList().stream()
              .anyMatch(
                  kept ->
                      kept.getName().equals(entry.getName())
                          && kept.getPoundsPerBushel() == entry.getPoundsPerBushel()),
          "commodity %s must keep its %d pounds per bushel; retire it, and add one of another name",
          entry.getName(),
          entry.getPoundsPerBushel());
    }
  }
}
