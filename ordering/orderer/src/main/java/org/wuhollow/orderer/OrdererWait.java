package org.wuhollow.orderer;

import java.util.List;

/**
 * Why an orderer does not vote, or finalizes no block.
 *
 * @param peerIds the peers whose answers or blocks would help
 */
public record OrdererWait(Reason reason, List<Integer> peerIds) {
  /** The causes, each with what the operator can do. */
  public enum Reason {
    ORDERERS(
        "Too few orderers have answered, and the vote markers do not confirm this disk. Start the"
            + " nodes in waiting_for and waiting_for_peers. If that is impossible and the disk was"
            + " neither restored nor replaced, run 'wuhollow vouch'."),
    QUORUM("Too few orderers vote. Start the others, and see the status of those that run."),
    ISOLATED(
        "No other orderer sends its status. Start or reconnect the nodes in waiting_for. If they"
            + " run, check with 'wuhollow config show' whether this orderer has been removed."),
    MARKER_PEERS(
        "The other orderers cannot confirm this disk, and too few nodes with its vote markers have"
            + " answered. Start the nodes in waiting_for and waiting_for_peers. If that is"
            + " impossible and the disk was neither restored nor replaced, run 'wuhollow vouch'."),
    LOST_STATE(
        "All orderers run, but those in waiting_for have no state of this configuration, and the"
            + " vote markers cannot confirm this disk. If it was neither restored nor replaced, run"
            + " 'wuhollow vouch'. Otherwise start all peers, and see 'wuhollow vouch"
            + " --continue-from-peers' in docs/reference/rejoin.md."),
    COPIED_NETWORK(
        "This disk is a copy or was emptied, and no node has kept its vote markers, so none may know"
            + " of a peer that was added since. Start every peer, also such a one. Then run"
            + " 'wuhollow vouch --continue-from-peers'."),
    SILENT_PEERS(
        "This disk is a copy, or it and the nodes with its vote markers were down for over 10"
            + " minutes, as restored snapshots appear to be. Start the peers in waiting_for_peers,"
            + " which may hold later blocks. After an outage, the wait ends once it has lasted as"
            + " long. If no disk was restored or replaced, 'wuhollow vouch' ends it now."),
    OLD_DISK(
        "The vote markers show that this disk is older than the orderer's last run. Put the current"
            + " disk back, or start the nodes in waiting_for and waiting_for_peers. If their data"
            + " is lost, see 'wuhollow vouch --continue-from-peers' in docs/reference/rejoin.md."),
    PEER_BLOCKS(
        "The peers in waiting_for_peers hold final blocks that this orderer lacks. Keep one of them"
            + " running. The orderer fetches the blocks once a quorum of orderers can vote."
            + " If no peer is listed, give it a current updates.bin, or correct its file"
            + " discarded-chain. If the blocks are lost, see 'wuhollow vouch --continue-from-peers'"
            + " in docs/reference/rejoin.md."),
    UPDATE_BLOCK(
        "The updates.bin of an orderer, or of the peers in waiting_for_peers, has a configuration"
            + " update whose block no running node supplies. Start the nodes that have the block. If"
            + " they are lost, see 'wuhollow vouch --continue-from-peers' in docs/reference/rejoin.md."),
    BATCH(
        "No running orderer or peer supplies a batch of the next decided block. Start the stopped"
            + " orderers and the peers in waiting_for_peers. If every disk with the batch is lost,"
            + " see 'A lost batch' in docs/reference/rejoin.md."),
    DISK(
        "A disk operation has not returned for 15 s, so this orderer may cast no vote. Check its"
            + " disk, and stop no other orderer until it is ready."),
    MARKER_WRITES(
        "Too few nodes with the vote markers answer. Start the peers in waiting_for_peers or the"
            + " stopped orderers. 'wuhollow vouch' lets the orderer vote without markers.");

    private final String description;

    Reason(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }
}
