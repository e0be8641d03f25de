package org.wuhollow.audit;

import java.util.List;
import java.util.SortedMap;
import java.util.StringJoiner;
import org.wuhollow.audit.check.Finding;

/**
 * The outcome of an audit.
 *
 * @param checkpointHeight the block of the checkpoint that the audit continued from, or 0
 * @param height the last block that was re-validated
 * @param commitHash the commit hash at that height, in hexadecimal
 * @param flagCounts the number of transactions by flag name
 * @param peerHeights by peer name, the last block that was found equal to the re-validated one
 * @param decryptedMembers the members whose confidential amounts and balances were checked
 */
public record AuditReport(
    long checkpointHeight,
    long height,
    String commitHash,
    SortedMap<String, Long> flagCounts,
    SortedMap<String, Long> peerHeights,
    List<String> decryptedMembers,
    List<Finding> failures,
    List<Finding> warnings) {

  public boolean isPassed() {
    return failures.isEmpty();
  }

  public String formatText() {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "Re-validated "
            + (height - checkpointHeight)
            + " blocks"
            + (checkpointHeight == 0 ? "" : " after the checkpoint at block " + checkpointHeight)
            + "; commit hash "
            + commitHash);
    lines.add(
        "Transactions: "
            + flagCounts.values().stream().mapToLong(Long::longValue).sum()
            + " "
            + flagCounts);
    long currentCount =
        peerHeights.values().stream().filter(peerHeight -> peerHeight == height).count();
    lines.add(
        "Peers compared: "
            + peerHeights.size()
            + ", of which "
            + currentCount
            + " up to block "
            + height);
    lines.add(
        "Confidential amounts checked: "
            + (decryptedMembers.isEmpty()
                ? "of no member"
                : "of " + String.join(", ", decryptedMembers)));
    warnings.forEach(warning -> lines.add("WARNING " + warning));
    failures.forEach(failure -> lines.add("FAILURE " + failure));
    return lines.add(isPassed() ? "Audit passed." : "Audit failed.").toString();
  }
}
