package org.wuhollow.audit.model;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.state.StateValue;

/** Computes what a contract's records add to a peer's report indexes. Thread-safe. */
public interface IndexModel {
  /** A part of the sum {@code name}. */
  record Amount(String name, long value) {}

  /** Returns the version of the contract's indexer that the model implements. */
  int getIndexerVersion();

  /** Returns no term for a record that cannot be decoded. */
  List<String> listTerms(String key, StateValue value);

  /** Returns a record's part of a sum that must stay 0. */
  @Nullable Amount findInvariantAmount(String key, StateValue value);

  /** Returns whether the index of totals follows the integer at {@code key}. */
  boolean hasTotals(String key);

  /** {@code change} is null if the amount by which {@code function} changed the key is unknown. */
  Amount computeTotalAmount(String key, String function, @Nullable BigInteger change);
}
