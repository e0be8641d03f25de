package org.wuhollow.peer.index;

import com.google.common.collect.Iterators;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.ReportSource;

/**
 * Buffers sums by name and position, which is an interval's start for a total, and a height for an
 * invariant. A posting is the position and the sum.
 */
final class TotalBuffer implements IndexBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(TotalBuffer.class);

  private final Indexer indexer;
  private final NavigableMap<String, NavigableMap<Long, BigInteger>> sumsByName = new TreeMap<>();
  private int postingCount;

  TotalBuffer(Indexer indexer) {
    this.indexer = indexer;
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

  void addEffect(Indexer.KeyEffect effect, long blockTimeMs) {
    visitTotals(effect, (name, amount) -> addTotal(name, blockTimeMs, amount));
  }

  /** Adds 1 under {@code namePrefix} and the name of each total that {@code effect} changes. */
  void countEffect(Indexer.KeyEffect effect, String namePrefix, long blockTimeMs) {
    visitTotals(effect, (name, _) -> addTotal(namePrefix + name, blockTimeMs, 1));
  }

  private void addTotal(String name, long blockTimeMs, long amount) {
    long intervalStartMs = blockTimeMs - blockTimeMs % ReportSource.TOTAL_INTERVAL_MS;
    addAmount(name, intervalStartMs, BigInteger.valueOf(amount));
  }

  private void visitTotals(Indexer.KeyEffect effect, ObjLongConsumer<String> visitor) {
    try {
      indexer.addTotals(effect, visitor);
    } catch (RuntimeException e) {
      LOG.warn(
          "The totals leave out a change of {} by {}: {}",
          effect.key(),
          effect.function(),
          e.toString());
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
