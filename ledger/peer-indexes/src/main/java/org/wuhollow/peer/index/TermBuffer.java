package org.wuhollow.peer.index;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/** Buffers the keys that have had each term. A posting is a contract's key. */
final class TermBuffer implements IndexBuffer {
  private final Indexer indexer;
  private final List<ByteString> keyPrefixes;

  // One array per term and none per key, which keeps the collector's work small.
  private final Map<String, ByteWriter> keysByTerm = new HashMap<>();
  private final NavigableMap<String, ByteWriter> sortedKeysByTerm = new TreeMap<>();
  private int postingCount;

  TermBuffer(int contractId, Indexer indexer) {
    this.indexer = indexer;
    keyPrefixes =
        indexer.getTermKeyPrefixes().stream()
            .map(prefix -> StateKeys.create(contractId, prefix))
            .toList();
  }

  /** Returns no term for a value that the contract cannot decode, which its guards can write. */
  static List<String> listTerms(Indexer indexer, String key, byte[] value) {
    List<String> terms = new ArrayList<>(3);
    try {
      indexer.addTerms(key, value, terms::add);
      return terms;
    } catch (RuntimeException e) {
      return List.of();
    }
  }

  List<ByteString> getKeyPrefixes() {
    return keyPrefixes;
  }

  void addEntry(ByteString stateKey, ByteString value) {
    ByteString key = StateKeys.getContractKey(stateKey);
    for (String term : listTerms(indexer, key.toStringUtf8(), value.toByteArray())) {
      ByteWriter keys = keysByTerm.get(term);
      if (keys == null) {
        keys = new ByteWriter(64);
        keysByTerm.put(term, keys);
        sortedKeysByTerm.put(term, keys);
      }
      keys.writeBytes(key);
      postingCount++;
    }
  }

  /** Adds the changes of a valid transaction of the index's contract. */
  void addTransaction(TransactionResult result) {
    for (KeyEntry entry : result.keys()) {
      if (entry.change() instanceof Change.Write write
          && IndexBuffer.hasAnyPrefix(entry.stateKey(), keyPrefixes)) {
        addEntry(entry.stateKey(), write.value());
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
        sortedKeysByTerm.tailMap(firstName, true).entrySet().iterator(),
        entry ->
            new PostingSource.Term(entry.getKey(), () -> sortKeys(entry.getValue()).iterator()));
  }

  private static List<byte[]> sortKeys(ByteWriter encodedKeys) {
    ByteReader reader = new ByteReader(encodedKeys.toByteArray());
    List<byte[]> keys = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      keys.add(reader.readBytes().toByteArray());
    }
    keys.sort(Arrays::compareUnsigned);
    List<byte[]> distinctKeys = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      if (distinctKeys.isEmpty() || !Arrays.equals(distinctKeys.getLast(), key)) {
        distinctKeys.add(key);
      }
    }
    return distinctKeys;
  }
}
