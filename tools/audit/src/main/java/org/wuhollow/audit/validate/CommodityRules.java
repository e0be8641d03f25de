package org.wuhollow.audit.validate;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.protocol.CommodityEntry;
import org.wuhollow.protocol.Configuration;

/** The rules of an update for the table of commodities, which earlier rules ignore. */
public final class CommodityRules {
  private static final int MIN_RULES_VERSION = 4;

  private CommodityRules() {}

  public static List<CommodityEntry> listEntriesInForce(Configuration configuration) {
    return configuration.getRulesVersion() < MIN_RULES_VERSION
        ? List.of()
        : configuration.getCommoditiesList();
  }

  static void checkUpdate(Configuration before, Configuration after) {
    Map<String, Integer> poundsByName = new HashMap<>();
    for (CommodityEntry entry : listEntriesInForce(after)) {
      require(
          poundsByName.put(entry.getName(), entry.getPoundsPerBushel()) == null,
          "the update lists a commodity twice");
    }
    for (CommodityEntry entry : listEntriesInForce(before)) {
      require(
          Objects.equals(poundsByName.get(entry.getName()), entry.getPoundsPerBushel()),
          "the update removes commodity " + entry.getName() + ", or changes its bushel weight");
    }
  }
}
