package org.wuhollow.orderer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.MarkerState;

/**
 * A snapshot of an orderer's state.
 *
 * @param isCurrent whether it has rejoined and keeps up with the other orderers
 * @param consensus null while it is not an orderer of the configuration
 * @param awaitedOrdererIds whose answers or blocks it waits for before it is current
 */
public record OrdererStatus(
    boolean isCurrent,
    long epoch,
    @Nullable ConsensusStatus consensus,
    List<Integer> awaitedOrdererIds,
    boolean isThrottling,
    MarkerState markerState) {}
