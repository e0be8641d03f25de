package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * Buffers sums by name and position, which is an interval's start for a total, and a height for an
 * invariant. A posting is the position and the sum.
 */
final class TotalBuffer implements IndexBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(TotalBuffer.class);

  private final Indexer indexer;
  private final List<ByteString> keyPrefixes;
  private final NavigableMap<String, NavigableMap<Long, BigInteger>> sumsByName = new TreeMap<>();
  private final List<byte[]> encodedPrefixes;
  private int postingCount;

  TotalBuffer(int contractId, Indexer indexer) {
    this.indexer = indexer;
    encodedPrefixes =
        indexer.getTotalKeyPrefixes().stream().map(prefix -> prefix.getBytes(UTF_8)).toList();
    keyPrefixes =
        indexer.getTotalKeyPrefixes().stream()
            .map(prefix -> StateKeys.create(contractId, prefix))
            .toList();
  }

  static long decodePosition(byte[] posting) {
    if (posting.length <= Long.BYTES) {
      throw new MalformedRunException("a total's posting has " + posting.length + " bytes");
    }
    return ByteBuffer.wrap(posting).getLong();
  }

  static BigInteger decodeSum(byte[] posting) {
    return new BigInteger(posting, Long.BYTES, posting.length - Long.BYTES);
  }

  /** Few transactions change a total, and searching for a prefix costs less than decoding. */
  @Override
  public boolean mayCover(ByteString encodedResult) {
    byte[] bytes = encodedResult.toByteArray();
    for (byte[] prefix : encodedPrefixes) {
      if (Bytes.indexOf(bytes, prefix) >= 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void addTransaction(String function, TransactionResult result, long blockTimeMs) {
    long intervalStartMs = blockTimeMs - blockTimeMs % ReportSource.TOTAL_INTERVAL_MS;
    for (KeyEntry entry : result.keys()) {
      if (entry.change() != null && IndexBuffer.hasAnyPrefix(entry.stateKey(), keyPrefixes)) {
        var effect = KeyChange.createEffect(function, entry, result);
        try {
          indexer.addTotals(
              effect,
              (name, amount) -> addAmount(name, intervalStartMs, BigInteger.valueOf(amount)));
        } catch (RuntimeException e) {
          LOG.warn(
              "The totals leave out a change of {} by {}: {}",
              effect.key(),
              function,
              e.toString());
        }
      }
    }
  }

  @Override
  public int getPostingCount() {
    return postingCount;
  }

  @Override
  public Iterator<PostingSource.Term> iterateTerms(String firstName) {
    return Iterators.transform(
        sumsByName.tailMap(firstName, true).entrySet().iterator(),
        total ->
            new PostingSource.Term(
                total.getKey(),
                () ->
                    Iterators.transform(
                        total.getValue().entrySet().iterator(), TotalBuffer::encodePosting)));
  }

  void addAmount(String name, long position, BigInteger amount) {
    NavigableMap<Long, BigInteger> sums = sumsByName.computeIfAbsent(name, _ -> new TreeMap<>());
    int previousSize = sums.size();
    sums.merge(position, amount, BigInteger::add);
    postingCount += sums.size() - previousSize;
  }

  private static byte[] encodePosting(Map.Entry<Long, BigInteger> interval) {
    byte[] sum = interval.getValue().toByteArray();
    return ByteBuffer.allocate(Long.BYTES + sum.length).putLong(interval.getKey()).put(sum).array();
  }
}
