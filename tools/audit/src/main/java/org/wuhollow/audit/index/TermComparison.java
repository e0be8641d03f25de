package org.wuhollow.audit.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Checks that an index of terms lacks no key at any of its heights. Further keys are allowed, since
 * a peer checks each against the state.
 */
final class TermComparison implements GenerationComparison {
  private final IndexModel model;
  private final int contractId;
  private final IndexManifest manifest;
  private final StateView state;
  private final long maxHeapBytes;
  private final HashFile storedPostings;
  private final HashFile expectedPostings;
  private boolean isStateScanned;

  TermComparison(
      IndexModel model, int contractId, IndexManifest manifest, StateView state, long maxHeapBytes)
      throws IOException {
    this.model = model;
    this.contractId = contractId;
    this.manifest = manifest;
    this.state = state;
    this.maxHeapBytes = maxHeapBytes;
    storedPostings = new HashFile();
    expectedPostings = new HashFile();
  }

  @Override
  public void addStoredPosting(String term, byte[] key) {
    storedPostings.addHash(IndexFiles.hashPosting(term, key));
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    for (AppliedChange change : validated.changes()) {
      if (isStateScanned && change.contractId() == contractId && change.after() != null) {
        addExpectedRow(change.key(), change.after());
      }
    }
  }

  @Override
  public void onBlockEnd(long height) {
    if (!isStateScanned && height >= manifest.minHeight()) {
      isStateScanned = true;
      state.forEachRowInParallel(contractId, this::addExpectedRow);
    }
  }

  @Override
  public boolean matchesReplay() throws IOException {
    return storedPostings.containsAll(expectedPostings, maxHeapBytes);
  }

  @Override
  public void close() throws IOException {
    try (storedPostings) {
      expectedPostings.close();
    }
  }

  /** The peer reads later writes from the blocks. */
  private void addExpectedRow(byte[] key, StateValue value) {
    if (value.version() / StateValue.VERSIONS_PER_BLOCK <= manifest.height()) {
      for (String term : model.listTerms(new String(key, UTF_8), value)) {
        expectedPostings.addHash(IndexFiles.hashPosting(term, key));
      }
    }
  }
}
