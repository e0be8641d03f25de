package org.wuhollow.csv;

import java.util.List;
import java.util.Map;
import org.wuhollow.contract.CommodityDefinition;

/** What the rows of an import are checked against, apart from earlier tickets and receipts. */
public record Warehouse(
    String name,
    Map<String, String> unitsBySite,
    List<String> organizationNames,
    List<CommodityDefinition> commodityChanges) {}
