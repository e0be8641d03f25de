package org.wuhollow.chaos;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.wuhollow.audit.AuditReport;

/**
 * The outcome of a run.
 *
 * @param recoveryTimesMs per completed round, from the end of its faults until all nodes were ready
 *     and a new transaction had committed
 * @param debitCount the confirmed withdrawals from the account that is kept nearly empty
 * @param violations the broken promises, the audit's failures included
 */
public record ChaosReport(
    List<Long> recoveryTimesMs,
    long markerCount,
    long probeAnswerCount,
    long debitCount,
    long rejectedDebitCount,
    AuditReport audit,
    List<String> violations) {
  public boolean isPassed() {
    return violations.isEmpty();
  }

  public String formatText() {
    var lines = new StringJoiner("\n");
    lines.add(audit.formatText());
    lines.add("Recovery of each round, in ms: " + recoveryTimesMs);
    lines.add(
        String.format(
            Locale.ROOT,
            "Checked %d markers and %d direct answers; a nearly empty account took %d debits and rejected %d",
            markerCount,
            probeAnswerCount,
            debitCount,
            rejectedDebitCount));
    violations.forEach(violation -> lines.add("VIOLATION " + violation));
    return lines.add(isPassed() ? "Chaos run passed." : "Chaos run failed.").toString();
  }
}
