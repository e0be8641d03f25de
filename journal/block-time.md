# Block time under pauses, partitions and suspensions

**Problem.** With correct clocks and all orderers paused across an offer's expiry, a settlement that was submitted during the pause
committed 20 s late, in a block dated 47 s early. `NetworkClock` took a report's arrival as the moment of its reading, so the reports that
had waited in socket buffers made every other clock look slow. A healed partition does the same. By reading, so does a suspended
machine: its monotonic clock stops, and the stored reports fall behind by the length of the suspension.

| Option | Result |
|---|---|
| Drop all reports when the event loop notices a stall | Misses a partition, and the queued reports arrive after the stall. |
| Keep each node's highest offset of the last minute | Fails after a pause of over a minute, and after a restart. |
| Trust a report once two in a row have the same offset | No proof: a starved node can drain a queue at the rate at which it was filled. |
| Never go below the local clock | One `raft` leader whose clock is ahead would set the time. |
| Bound each report's age by an echoed stamp, as RTCP does | Chosen. |

A report gives an interval for the sender's clock, and the orderer takes the point of it that is nearest to its own clock. That point lies
between two real clocks, so no delay adds an error. Nothing waits after a pause. Release 0.3.0 ignores the new fields and sends no echo, so its
reports are lower bounds only. Until most nodes are upgraded, they cannot correct an upgraded `raft` leader whose clock is ahead.

A suspension and a forward step of the local clock look the same, and need opposite answers. The orderer waits for new reports in that one case.
`peersOutvoteTheClocksOfAllOrderers` therefore lets its peers report again, as real ones do, and now submits before they have.

**What cannot be done.** A block cannot carry the time of its decision. The time is part of what a quorum accepts, and a pause can
follow the last check. Giving a value a new time in a later view or term would fork the chain, since the old leader may have decided and delivered it.
Such a value's transactions all reached the leader before its time, and no block with a later time precedes it.

**Decision.** The bound stays at the proposal. The last alternative, that orderers refuse to sign the header of a decision that has become
too old, fails likewise: a quorum may have signed before the pause, and no orderer can know. Having validators ignore such a block would make a verdict depend on
a local clock. Within the ledger nothing is out of order, and the manual tells readers to judge a deadline by the last block's time.
A second block that confirms the first within a time limit only moves the pause to that block. Nor can the orderers ask each other afterwards whether the header became final, and date it anew if not:
a liar may have collected the signatures, and shown them to a peer. `BlockTimeTest.blockThatBecomesFinalAfterAPauseHasARecentTime` is expected to fail.

**Rejections.** A rejection's time bounds came from the intersection of all `requireBlockTime` calls. If the timestamp was outside
that intersection, the other calls' bounds were lost, and "closed until T" could be recorded after T. Each call now restricts the rejection by itself.
