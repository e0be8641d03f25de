package org.wuhollow.orderer.marker;

import java.util.List;

/**
 * What the markers show so far about the state with which the plugin started.
 *
 * @param isCurrent whether it covers every vote that this orderer has sent
 * @param refutingHolderIds the holders of a later marker
 * @param silentPeerIds the peers among the holders that have not answered
 */
public record DiskVerdict(
    boolean isCurrent,
    List<Integer> refutingHolderIds,
    List<Integer> silentPeerIds) {}
