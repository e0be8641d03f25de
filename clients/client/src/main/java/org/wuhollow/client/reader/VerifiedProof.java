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

  /** Transaction {@code index} of the block is valid. */
  public record ValidTransaction(int index, TransactionContent content) implements Claim {}

  /** The report's answer at the height is {@code json}. */
  public record ReportAnswer(
      String contract, String report, Map<String, String> arguments, String json)
      implements Claim {}
}
