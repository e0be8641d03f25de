# Every peer keeps all block hashes

**Problem.** Three checks needed the hash of an old block, and each was skipped if the block was offline: a snapshot against the heads that
the peer had seen (`SnapshotForkTest`), a snapshot against the peer's own last block, and another node's old head against the ledger.
Only the first was on record. Members on the head's own chain could also "confirm" that head, and so hide the fork.

| Option | Result |
|---|---|
| Keep all headers, so that one untrusted copy suffices | A header has a digest per batch and a cursor per lane, so several hundred bytes. Checking one old height needs all headers above it. |
| A Merkle accumulator in each header | Short proofs, but only for blocks after an activation, and a new header format for every reader. |
| All hashes in the snapshot | At 40 blocks a second that is 110 MB for each day, before the peer is ready. Peers of 0.3.0 would sign another manifest. |
| A derived file, completed in the background | Chosen. |

The file is positional, with a checksum per record. A hole, a torn write and damage are then one case, an unknown hash, and one
loop serves a snapshot, a restore, an upgrade, a return from 0.3.0 and a crash. A commit adds one write of 36 bytes and no sync. The one dangerous content is a valid
hash of another chain, so the file is cut to the log's end, durably, before the log can grow again.

A request names an *anchor*, a later block that the caller trusts, and only a peer that has the anchor answers. It is a field of
`SummarizeBlocks`, not a new call: a peer of 0.3.0 ignores it and answers from its online blocks as before, so no fallback code is needed.

**A missing hash now refuses the snapshot.** That was rejected earlier, because any member could then stop an empty peer with an old head.
Now an own peer has every hash, and a head without f + 1 signatures needs none. The remaining case is a block that was offline everywhere before the upgrade. It costs time, not a wrong answer.

**Not measured:** the cost of the write at full load, and the backfill of a large ledger.
