package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.audit.grain.GrainRecords.Commodity;
import org.wuhollow.audit.validate.CommodityRules;
import org.wuhollow.protocol.Configuration;

/** A record's commodity is a default one, or one that the members added with that bushel weight. */
record CommodityInvariant(Set<Commodity> addedCommodities) {
  static CommodityInvariant of(Configuration configuration) {
    return new CommodityInvariant(
        CommodityRules.listEntriesInForce(configuration).stream()
            .map(entry -> new Commodity(entry.getName(), entry.getPoundsPerBushel()))
            .collect(Collectors.toUnmodifiableSet()));
  }

  void check(Effects effects) {
    effects.titleChanges.forEach(change -> requireListed(change.after().goods().commodity()));
    for (Effects.Change change : effects.otherChanges) {
      if (change.getKeyType().equals("lot")) {
        requireListed(GrainRecords.decodeLot(change.after()).goods().commodity());
      } else if (change.getKeyType().equals("credit-terms")) {
        requireListed(GrainRecords.decodeCreditTerms(change.after()).commodity());
      }
    }
  }

  void requireListed(Commodity commodity) {
    require(
        commodity.poundsPerBushel() == 0 || addedCommodities.contains(commodity),
        "the configuration does not list its commodity with that bushel weight");
  }
}
