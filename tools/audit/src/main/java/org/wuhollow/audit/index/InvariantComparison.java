package org.wuhollow.audit.index;

import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.StateView;

/**
 * Compares an index of invariants: the sums over the state at its first height, and the changes by
 * each later block.
 *
 * @param blockChanges holds the changes by the current block
 */
record InvariantComparison(
    IndexModel model,
    int contractId,
    IndexManifest manifest,
    StateView state,
    InvariantSums blockChanges,
    SumDifference difference)
    implements GenerationComparison {
  @Override
  public void addStoredPosting(String name, byte[] posting) {
    difference.addStoredPosting(name, posting);
  }

  @Override
  public void onBlockEnd(long height) {
    if (height == manifest.minHeight()) {
      var sums = new InvariantSums(model);
      state.forEachRowInParallel(contractId, sums::addRow);
      sums.addAsExpected(difference, height);
    } else if (height > manifest.minHeight() && height <= manifest.height()) {
      blockChanges.addAsExpected(difference, height);
    }
  }

  @Override
  public boolean matchesReplay() {
    return difference.isZero() && manifest.height() >= manifest.minHeight();
  }
}
