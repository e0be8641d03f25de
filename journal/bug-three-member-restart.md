# With one of three `raft` members down, a restarted orderer needed a vouch

**Found by** the project's records (entry 13). A reviewer (a model) saw that the [argument for the wait](bug-marker-peers-down.md) omits own peers that keep running.

**Symptom.** With one member's nodes down, a restart of another orderer stopped ordering until that member returned or an operator vouched.
It is no regression: the built release 0.2.0, with two peers per member, waited too.

**Cause.** A vote needs one of the two other members, so a start needed both. The own peers did not count, since they may have been restored with the orderer.

**Fix.** A peer notes in memory that its running process received the marker from an orderer that had caught up (`is_complete`). No disk image
has that. If a read quorum of own peers says so for the current epoch, they show every vote that did not bypass them. A vote that does bypass them now needs a majority
of the foreign peers, and such a start therefore only half. The same holds for two of five members. `restart-markers.pml` was extended before the code.

| `COMPLETE_MARKERS`, two own peers that can be restored | Result | States |
|---|---|---|
| The rule | holds | 19,540,883 |
| A bypassing vote needs only half, as before | violated | 5,721,264 |
| The note survives a restore | violated | 6,117,136 |
| Any write sets it, also during a catch-up | violated | 5,646,746 |

**Cost.** While one of three members is down, an orderer that also loses both its peers casts no vote until one of these nodes returns,
or its operator vouches. It voted before. The same holds if only that member's orderer and one foreign holder are down. So a halt after one further
fault became a halt after two. The messages have a new field.

**What no rule can fix.** Let X vote while it reaches only member Z, and compare two runs in which Z then is down and Y runs:

- A. X stopped before that vote, and restarts with its intact disk.
- B. The vote decided a block, and X returns from a copy of that disk. Its own peers were restored with it, or were cut off from it during the vote.

X, its peers and Y have the same states in both. `marker-limits.pml` finds this pair with `OTHERS=2 VOTE_MEMBERS=1 START_MEMBERS=1 OWN_PEERS_MISS_VOTE`.
If the own peers restarted, only forbidding every vote without Y would remove B, and the network would tolerate no member's outage. If they ran, either the bypassing vote
or the start must wait.

| Option | Verdict |
|---|---|
| The fix for a single own peer too | Safe by the model. But one stopped peer would then halt a bare quorum, which is [the earlier bug](bug-marker-peers-down.md), so the start still waits there. |
| X promises to wait for Y once Z is silent | Not modeled. A partition of Z that is followed at once by one of Y would halt a majority, and a withdrawal of the promise needs a counter that survives a restore. |
| Trust Y's running orderer | Unsafe: X and Z can elect a leader while Y is cut off. |

**Tests.** `OrdererFaultTest.ownPeersConfirmARestartWithoutOneOfThreeRaftMembersUnlessTheyRestartedToo`, `ThreeMemberRestartTest` and `MarkerFileTest`.
The former expected failure gave the own peers plain markers, which a restored peer has too. It now gives them complete ones, and a new test demands the wait without.
