package org.wuhollow.bench.load;

import java.util.BitSet;
import java.util.Locale;
import java.util.SplittableRandom;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.sampling.Permutation;
import org.wuhollow.bench.sampling.Seeds;
import org.wuhollow.bench.workload.Workload;

/**
 * One load host's model of the ledger, and the planner that draws from it.
 *
 * @param hostSeed differs between load hosts, so that their arrivals are independent
 */
record LoadModel(
    Workload workload,
    Population population,
    ReceiptTable table,
    StockEstimates stocks,
    CallPlanner planner,
    SplittableRandom random,
    long hostSeed) {
  private static final long RANKING_LABEL = -1;

  /** Models the preloaded state. startHeight makes a later run issue other tickets and serials. */
  static LoadModel createModel(
      Workload workload, GrainRecords records, BitSet localOrganizations, long startHeight) {
    Population population = records.getPopulation();
    int slotCount = population.getPlan().receiptCount();
    checkHeap(slotCount);
    ProcedurePlanner.checkMix(
        workload.mix(), population.getMembers(), localOrganizations.cardinality());
    var ranking = new Permutation(slotCount, Seeds.createRandom(workload.seed(), RANKING_LABEL));
    var table = new ReceiptTable(population, localOrganizations, ranking, workload.receiptZipf());
    var stocks = new StockEstimates(population);
    long hostSeed =
        Seeds.createRandom(~workload.seed(), localOrganizations.nextSetBit(0)).nextLong();
    SplittableRandom random = Seeds.createRandom(hostSeed, startHeight);
    var planner = new CallPlanner(workload, records, table, stocks, random);
    return new LoadModel(workload, population, table, stocks, planner, random, hostSeed);
  }

  private static void checkHeap(int slotCount) {
    long requiredMib = (((long) slotCount * ReceiptTable.MAX_BYTES_PER_SLOT) >> 20) + 64;
    long availableMib = Runtime.getRuntime().maxMemory() >> 20;
    if (requiredMib > availableMib) {
      throw new BenchException(
          String.format(
              Locale.ROOT,
              "%d receipts need a heap of %d MiB, but it is %d MiB; set WUHOLLOW_JAVA_OPTIONS=-Xmx%dm",
              slotCount,
              requiredMib,
              availableMib,
              requiredMib + 1024));
    }
  }
}
