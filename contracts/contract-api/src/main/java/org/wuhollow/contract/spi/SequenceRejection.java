package org.wuhollow.contract.spi;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;

/** The rejection of a {@link CallSequence}, with what its calls had observed until then. */
public final class SequenceRejection extends ContractRejection {
  private static final long serialVersionUID = 1;

  private final transient @Nullable SortedMap<Integer, SimulationResult> conditions;
  private final transient BlockTimeBounds timeBounds;
  private final ContractRejection original;

  SequenceRejection(
      ContractRejection original,
      @Nullable SortedMap<Integer, SimulationResult> conditions,
      BlockTimeBounds timeBounds) {
    super(String.valueOf(original.getMessage()));
    this.original = original;
    this.conditions = conditions;
    this.timeBounds = timeBounds;
  }

  /**
   * Returns {@linkplain ConditionalRejection#getConditions those} of each contract by ID, or null
   * if the rejection depends on everything that was read.
   */
  public @Nullable SortedMap<Integer, SimulationResult> getConditionsByContractId() {
    return conditions;
  }

  /** Returns what the operation threw, or a description of the nested call that failed. */
  public ContractRejection getOriginal() {
    return original;
  }

  public BlockTimeBounds getTimeBounds() {
    return timeBounds;
  }
}
