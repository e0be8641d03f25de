package org.wuhollow.contract.host;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.contract.report.BatchIndexer;

/**
 * What a child computes from its arguments alone, without any request to the peer. A method that
 * maps a list returns results for as many of its first items as fit in one message.
 */
@SuppressWarnings("ArrayRecordComponent")
public interface ContractInspector extends BatchIndexer {
  /** No result is larger, and a list ends when it has this size. So it fits in one message. */
  int MAX_RESULT_BYTES = 2_000_000;

  /** A record to format, or without {@code value}, a delta. */
  record RecordChange(String key, Optional<byte[]> value, long delta) {}

  /** An encrypted value that the client can read. {@code units} is empty unless it is an amount. */
  record RevealedSecret(byte[] encrypted, String text, OptionalLong units) {}

  /**
   * A formatter's output.
   *
   * @param json empty if the formatter cannot decode the change
   * @param requestedSecrets the encrypted values that it asked for
   */
  record FormattedRecord(String json, List<byte[]> requestedSecrets) {}

  Map<String, List<String>> getParameterNamesByReport();

  /** Returns the formatter's record types, as {@code RecordTypeCodec} encodes them. */
  byte[] encodeRecordTypes();

  List<FormattedRecord> formatRecords(
      List<RecordChange> changes,
      Map<Integer, String> namesByOrganizationId,
      List<RevealedSecret> secrets);
}
