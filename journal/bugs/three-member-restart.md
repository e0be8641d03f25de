# With one of three `raft` members down, a restarted orderer needs a vouch

**A necessary wait,** unless a vote waits instead. One fix was built (8d617eaf) and undone (bd33af3b), because it caused a fork. No release has it.

**Found by** the project's records (entry 13). A reviewer (a model) saw that the [argument for the wait](marker-peers-down.md) omits own peers that keep running.

**Symptom.** With one member's nodes down, a restart of another orderer stops ordering until that member returns or an operator vouches.
It is no regression: the built release 0.2.0, with two peers per member, waited too.

**Cause.** A vote needs one of the two other members, so a start needs both. The own peers do not suffice, since they may have been restored with the orderer.

## The failed attempt

A peer noted in memory that its running process had received the marker from an orderer that had caught up (`is_complete`). If a read quorum of
own peers said so, a start needed only one of the two foreign peers. In return, a vote that bypassed the own peers needed both, or the other orderers.
`restart-markers.pml` was extended first. The rule held in 19,540,883 states, and each of three mutations violated it.

A tester (a model) then found two new bugs on real processes, with three peers per member. Each showed in two runs of two, and not on the parent commit.

1. **A fork.** Two own peers each of orderers 1 and 3 are paused, among them the foreign holder of the other. The other orderers' markers release the
   votes for heights 2 to 5. All nodes that are not paused are killed, both orderers start from backups, and the paused peers resume. Their old markers still are
   complete, so one foreign peer suffices. `MarkerExchange.confirmStoredMarkers` takes that as proof that `data/orderer_markers` is no old copy, and the two orderers confirm
   each other. A second transaction was confirmed at height 2. No peer was restored and nobody vouched. The parent waits for member 2's peer, which has the later marker.
2. **A halt.** Without orderer 3, two of member 1's peers and one of member 2's, orderer 1 was `blocked`, although every member had a running peer.
   That was the intended cost, but the changelog described it only for the outage of a whole member.

**What the model omitted.** `restart-markers.pml` restores one orderer and its own peers. The other orderers can only lose the markers that they hold, and never
return to old ones. It has no `is_unconfirmed` and no `confirmStoredMarkers`, so it could not show that the weaker read quorum had a second caller. The attempt's exhaustive
test of the quorums had the same gap: no holder acknowledged a vote and was then restored. A peer that has run throughout was not restored, but it can have missed votes.

**Why it was undone.** The old bug is a wait with a remedy. The fork falls under a documented limit, that of suspended markers whose orderer holders are restored too,
but the attempt widened it. By reading, the limit remains for a vote that no foreign peer has recorded.

## What no rule can fix

Let X vote while it reaches only member Z, and compare two runs in which Z then is down and Y runs:

- A. X stopped before that vote, and restarts with its intact disk.
- B. The vote decided a block, and X returns from a copy of that disk. Its own peers were restored with it, or were cut off from it during the vote.

X, its peers and Y have the same states in both. `marker-limits.pml` finds this pair with `OTHERS=2 VOTE_MEMBERS=1 START_MEMBERS=1 OWN_PEERS_MISS_VOTE`.
If the own peers restarted, only forbidding every vote without Y would remove B, and the network would tolerate no member's outage. If they ran, either the bypassing vote
or the start must wait.

| Other option | Verdict |
|---|---|
| The attempt, but stored markers are confirmed only by both foreign peers | Not tried. It keeps the new halt, and needs a model with restored orderer holders first. A virtual machine's snapshot with memory would also restore `is_complete`. |
| The attempt for a single own peer too | One stopped peer would then halt a bare quorum, which is [the earlier bug](marker-peers-down.md). |
| X promises to wait for Y once Z is silent | Not modeled. A partition of Z that is followed at once by one of Y would halt a majority, and a withdrawal of the promise needs a counter that survives a restore. |
| Trust Y's running orderer | Unsafe: X and Z can elect a leader while Y is cut off. |

## Tests

`ThreeMemberRestartTest` has the wait, and its end at the answer of one peer. `RestoredMarkerHoldersTest` has the conditions of the fork and of the halt; both cases fail on 8d617eaf.
After the undo, the tester's two scripts ran once each: the restored orderers waited with `marker_peers` and then continued the chain, and the second network committed.
