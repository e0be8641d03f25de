package org.wuhollow.client.reader;

import java.util.List;
import java.util.Map;
import org.wuhollow.core.crypto.Hash;

/**
 * What a proof shows about the ledger after block {@code height}.
 *
 * @param signers names of the organizations whose peers signed
 * @param organizationCount members in the configuration numbered {@code configurationNumber}
 */
public record VerifiedProof(
    String networkName,
    Hash genesisHash,
    long configurationNumber,
    List<String> signers,
    int organizationCount,
    long height,
    Hash blockHash,
    long blockTimeMs,
    Claim claim) {
  /** The fact that the signers assert. */
  public sealed interface Claim {}

  /**
   * Transaction {@code index} of the block is valid, so its changes were applied.
   *
   * @param endorsers names of the organizations that had to sign its changes, events and return
   *     value
   * @param isResultChecked whether it is shown to have changed the records that its arguments name.
   *     If false, only {@code endorsers} assert that the result is the function's.
   * @param isSignatureChecked whether its identity is shown to have signed it
   * @param disclosures the disclosed plaintexts, by the name of each argument or changed key that
   *     holds one. {@code content} has them too.
   */
  public record ValidTransaction(
      int index,
      TransactionContent content,
      List<String> endorsers,
      boolean isResultChecked,
      boolean isSignatureChecked,
      Map<String, List<String>> disclosures)
      implements Claim {}

  /** The report's answer at the height is {@code json}. */
  public record ReportAnswer(
      String contract, String report, Map<String, String> arguments, String json)
      implements Claim {}
}
