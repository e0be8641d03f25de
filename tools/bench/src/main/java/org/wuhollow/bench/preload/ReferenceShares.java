package org.wuhollow.bench.preload;

import java.util.SplittableRandom;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.workload.Workload;

/** Divides a workload's earlier references among the organizations as its traffic is divided. */
public final class ReferenceShares {
  private static final int SAMPLE_COUNT = 100_000;

  private ReferenceShares() {}

  public static long countReferences(Workload workload, Members members, int organizationId) {
    Workload.Mix mix = workload.mix();
    // Banks release pledges, and the rest counts as the holders'.
    double holderWeight = mix.getTotalWeight() - mix.release();
    WeightedSampler holders =
        members.createHolderSampler(workload.organizationZipf(), Members.MAX_COUNT);
    WeightedSampler banks = members.createBankSampler(workload.organizationZipf());
    var random = new SplittableRandom(workload.seed());
    long ownCount = 0;
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      WeightedSampler callers =
          random.nextDouble() * (holderWeight + mix.release()) <= holderWeight ? holders : banks;
      ownCount += members.getId(callers.drawValue(random)) == organizationId ? 1 : 0;
    }
    return workload.preloadedReferenceCount() * ownCount / SAMPLE_COUNT;
  }
}
