package org.wuhollow.csv;

import java.util.Map;

/**
 * A valid row.
 *
 * @param arguments those of issue_receipt
 * @param lot the result of get_lot once the row is imported
 */
public record PlannedReceipt(long rowNumber, Map<String, String> arguments, Map<String, String> lot)
    implements PlannedRow {
  String getLotField(String name) {
    return lot.getOrDefault(name, "");
  }
}
