package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerException;
import org.wuhollow.contract.RecordType;

/** Runs one contract's formatter. Its methods can block, and throw {@link LedgerException}. */
interface RecordDecoder {
  /** {@code value} is null for the addition of {@code delta}. */
  record Request(String key, @Nullable ByteString value, long delta) {}

  /**
   * What the formatter made of one request.
   *
   * @param json one JSON object, or empty if the formatter cannot decode the record
   * @param requestedSecrets the encrypted values for which the formatter asked
   * @param missingFormatter why the formatter did not run, if a later call can give a better result
   */
  record Result(
      Optional<String> json,
      List<ByteString> requestedSecrets,
      @Nullable MissingFormatterException missingFormatter) {
    Result(Optional<String> json, List<ByteString> requestedSecrets) {
      this(json, requestedSecrets, null);
    }
  }

  /** Returns one result for each request. */
  List<Result> decodeRecords(List<Request> requests, RevealedSecrets secrets);

  /** Can also throw {@link MissingFormatterException}. */
  List<RecordType> listRecordTypes();
}
