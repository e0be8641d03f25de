package org.wuhollow.peer.commit;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashSet;
import java.util.Set;

/**
 * Removes, on closing, the meters that were registered since its creation. A registry keeps the
 * first gauge of a name, which would otherwise go on reading a closed ledger.
 */
public final class MeterScope implements AutoCloseable {
  private final MeterRegistry registry;
  private final Set<Meter> earlierMeters;

  public MeterScope(MeterRegistry registry) {
    this.registry = registry;
    earlierMeters = new HashSet<>(registry.getMeters());
  }

  @Override
  public void close() {
    registry.getMeters().stream()
        .filter(meter -> meter.getId().getName().startsWith("wuhollow."))
        .filter(meter -> !earlierMeters.contains(meter))
        .forEach(registry::remove);
  }
}
