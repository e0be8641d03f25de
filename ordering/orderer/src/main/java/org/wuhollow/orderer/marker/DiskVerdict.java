package org.wuhollow.orderer.marker;

import java.util.List;

/**
 * What the markers show so far about the state with which the plugin started.
 *
 * @param isCurrent whether it covers every vote that this orderer has sent
 * @param isUnrefuted whether the peers confirm it, and enough other orderers have answered without
 *     a later marker. That is no proof, since they may have lost theirs
 * @param isConfirmable whether the holders that have not answered or abstain could confirm it
 * @param isCopiedWithAllHolders whether the disk is a copy or a replacement, and no holder has
 *     shown a marker
 * @param snapshotAgeMs how old the disk could be if it and the holders that confirm it were
 *     restored together; 0 after a short outage, and {@link Long#MAX_VALUE} for a copy or a new
 *     disk
 * @param refutingHolderIds the holders of a later marker
 * @param silentPeerIds the peers among the holders that have not answered
 */
public record DiskVerdict(
    boolean isCurrent,
    boolean isUnrefuted,
    boolean isConfirmable,
    boolean isCopiedWithAllHolders,
    long snapshotAgeMs,
    List<Integer> refutingHolderIds,
    List<Integer> silentPeerIds) {}
