package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.RecordDecoders.DecodedChanges;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;

/** Reads and decodes pages of one contract's state. */
record StateScanner(
    NetworkConfiguration configuration,
    ContractDefinition contract,
    RecordDecoders records,
    SecretRevealer revealer,
    Function<StateScanRequest, StateScanResponse> peer) {

  /** Where a page starts. Its text is the height, a period, and the key in base64. */
  private record PageStart(long height, ByteString key) {
    static PageStart parse(String cursor) {
      try {
        int separatorIndex = cursor.indexOf('.');
        return new PageStart(
            Long.parseLong(cursor.substring(0, Math.max(separatorIndex, 0))),
            ByteString.copyFrom(
                Base64.getUrlDecoder().decode(cursor.substring(separatorIndex + 1))));
      } catch (IllegalArgumentException e) {
        throw createCursorError(cursor);
      }
    }

    String encode() {
      return height
          + "."
          + Base64.getUrlEncoder().withoutPadding().encodeToString(key.toByteArray());
    }
  }

  StatePage readPage(StateQuery query, LongSupplier currentHeight) {
    ByteString prefix = ByteString.copyFromUtf8(query.keyPrefix());
    PageStart start =
        query.cursor().isEmpty()
            ? new PageStart(query.height().orElseGet(currentHeight), prefix)
            : PageStart.parse(query.cursor());
    if (start.height() < 0
        || start.height() != query.height().orElse(start.height())
        || !start.key().startsWith(prefix)) {
      throw createCursorError(query.cursor());
    }
    StateScanResponse response =
        peer.apply(
            StateScanRequest.newBuilder()
                .setContractId(contract.getId())
                .setHeight(start.height())
                .setStartKey(start.key())
                // UTF-8 has no byte 0xff, so the last one cannot overflow.
                .setEndKey(prefix.isEmpty() ? prefix : incrementLastByte(prefix))
                .setRowLimit(query.rowLimit())
                .build());
    return new StatePage(
        start.height(),
        decodeRows(response.getRowsList(), start.height()),
        response.hasNextKey() ? new PageStart(start.height(), response.getNextKey()).encode() : "");
  }

  private List<StatePage.Row> decodeRows(List<StateScanResponse.Row> rows, long height) {
    List<DecodedChanges> decoded =
        records.decodeWithSecrets(
            rows.stream().map(row -> List.of(createWrite(row))).toList(),
            secrets -> revealer.revealSecrets(configuration, secrets));
    return IntStream.range(0, rows.size())
        .mapToObj(
            index -> {
              StateScanResponse.Row row = rows.get(index);
              KeyChange write = decoded.get(index).changes().getFirst();
              return new StatePage.Row(
                  write.key(), row.getValue(), correctBalance(row, write, height));
            })
        .toList();
  }

  private KeyChange createWrite(StateScanResponse.Row row) {
    return new KeyChange(
        contract.getName(),
        row.getKey().toStringUtf8(),
        KeyChange.Kind.WRITE,
        findLongBalance(row)
            .map(balance -> ByteString.copyFrom(IntegerValues.encode(balance)))
            .orElse(row.getValue()),
        0L);
  }

  /** A formatter sees only an account's opening balance, or a current one of at most 64 bits. */
  private @Nullable String correctBalance(StateScanResponse.Row row, KeyChange write, long height) {
    String json = write.record();
    if (json == null
        || height == 0
        || row.getValue().size() != Long.BYTES
        || findLongBalance(row).isPresent()
        || !isAccount(write.key())) {
      return json;
    }
    return findLayout(write)
        .flatMap(layout -> layout.getType().sum())
        .map(
            sum ->
                RecordLayout.replaceField(
                    json,
                    sum.field(),
                    row.getBalance().isEmpty() ? null : formatUnits(write.key(), row.getBalance())))
        .orElse(null);
  }

  private Optional<RecordLayout> findLayout(KeyChange write) {
    try {
      return records.findLayout(write.contract(), write.key());
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Multiplies {@code units} by the formatter's text for one unit. */
  private @Nullable String formatUnits(String key, String units) {
    var unit = new KeyChange(contract.getName(), key, KeyChange.Kind.ADD, ByteString.EMPTY, 1L);
    return Optional.ofNullable(
            records
                .decodeChanges(List.of(List.of(unit)), RevealedSecrets.NONE)
                .getFirst()
                .requireFormatter()
                .changes()
                .getFirst()
                .record())
        .flatMap(RecordLayout::findDelta)
        .map(delta -> delta.multiply(new BigDecimal(units)).toPlainString())
        .orElse(null);
  }

  /** Payments need a guard rule for the account's debit key. */
  private boolean isAccount(String key) {
    String debitType = key.substring(0, Math.max(key.indexOf('/'), 0)) + "-debit";
    return contract.getGuardRulesList().stream()
        .anyMatch(rule -> rule.getKeyType().equals(debitType));
  }

  private static Optional<Long> findLongBalance(StateScanResponse.Row row) {
    return Optional.of(row.getBalance())
        .filter(text -> !text.isEmpty())
        .map(BigInteger::new)
        .filter(balance -> balance.bitLength() < Long.SIZE)
        .map(BigInteger::longValueExact);
  }

  private static ByteString incrementLastByte(ByteString prefix) {
    byte[] bytes = prefix.toByteArray();
    bytes[bytes.length - 1]++;
    return ByteString.copyFrom(bytes);
  }

  private static LedgerException createCursorError(String cursor) {
    return new LedgerException(
        ErrorCode.INVALID_REQUEST,
        "cursor '" + cursor + "' is not from a page with this height and key prefix");
  }
}
