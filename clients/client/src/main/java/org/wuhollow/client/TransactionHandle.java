package org.wuhollow.client;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.core.crypto.Hash;

/**
 * A transaction's ID with its expiry height. No peer can know the expiry height of a transaction
 * that was never ordered, and one that is too low would declare it expired while it can still
 * commit. The text of a handle therefore has a checksum that ties the two together.
 */
public final class TransactionHandle {
  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{64})-([0-9]{1,18})-[0-9a-f]{8}");

  private final Hash transactionId;
  private final long expiryHeight;

  private TransactionHandle(Hash transactionId, long expiryHeight) {
    this.transactionId = transactionId;
    this.expiryHeight = expiryHeight;
  }

  /** Takes the arguments of one call of {@link AttemptListener#onSubmit}. */
  public static TransactionHandle fromSubmission(Hash transactionId, long expiryHeight) {
    return new TransactionHandle(transactionId, expiryHeight);
  }

  /** Tells the text of a handle, also a damaged one, from that of an ID. */
  public static boolean isHandleText(String text) {
    return text.contains("-");
  }

  /** Reverses {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static TransactionHandle parse(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (matcher.matches()) {
      var handle =
          new TransactionHandle(Hash.fromHex(matcher.group(1)), Long.parseLong(matcher.group(2)));
      if (handle.toString().equals(text)) {
        return handle;
      }
    }
    throw new IllegalArgumentException(
        "the handle is incomplete or has been changed; copy it from the unresolved outcome");
  }

  public Hash getTransactionId() {
    return transactionId;
  }

  public long getExpiryHeight() {
    return expiryHeight;
  }

  @Override
  public String toString() {
    String content = transactionId.toHex() + "-" + expiryHeight;
    return content + "-" + Hashing.crc32c().hashString(content, StandardCharsets.US_ASCII);
  }
}
