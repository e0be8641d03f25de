package org.wuhollow.bench.preload;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.grain.model.GrainKeys;

/**
 * Maps slots and generations to receipt serials and back, so that no load host stores or exchanges
 * a serial. Serials below 10,000,000 stay free for other users of the network.
 */
public record Serials(int slotCount) {
  private static final long FIRST_PRELOADED = 10_000_000;
  private static final long FIRST_ISSUED = FIRST_PRELOADED + Workload.MAX_KEY_COUNT;
  private static final long FIRST_DERIVED = GrainKeys.FIRST_DERIVED_SERIAL;

  /** The slot and generation of a serial. */
  record Position(int slot, int generation) {}

  public long getSerial(int slot, int generation) {
    return generation == 0
        ? FIRST_PRELOADED + slot
        : FIRST_DERIVED + 2L * (generation - 1) * slotCount + slot;
  }

  /** Returns the serial of the smaller child of the split that began this generation. */
  public long getSiblingSerial(int slot, int generation) {
    return getSerial(slot, generation) + slotCount;
  }

  public int getMaxGeneration() {
    long count = (GrainKeys.MAX_SERIAL - FIRST_DERIVED + 1) / (2L * slotCount);
    return (int) Math.min(count, ReceiptState.MAX_GENERATION);
  }

  /** Draws one of about 10^11 serials, so that load hosts and runs need no shared counter. */
  public static long drawIssuedSerial(RandomGenerator random) {
    return random.nextLong(FIRST_ISSUED, FIRST_DERIVED);
  }

  /** Returns null for the serial of an issued receipt or of a smaller child. */
  @Nullable Position findPosition(long serial) {
    if (serial >= FIRST_PRELOADED && serial < FIRST_PRELOADED + slotCount) {
      return new Position((int) (serial - FIRST_PRELOADED), 0);
    }
    long block = (serial - FIRST_DERIVED) / slotCount;
    return serial < FIRST_DERIVED || block % 2 == 1 || block / 2 >= getMaxGeneration()
        ? null
        : new Position((int) ((serial - FIRST_DERIVED) % slotCount), (int) (block / 2) + 1);
  }
}
