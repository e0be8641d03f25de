# Running Ratis under the rejoin rule

## Problem

The rejoin rule must see every vote and append, raise terms, and keep a rejoining replica from
standing for election. Commits must resume within 3 s after the leader and two more of seven die,
with sites 20-60 ms apart. The options below were compared by reading Ratis 3.3.0; only the chosen
ones were built and measured.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Transport | `ratis-grpc`: a second port and TLS setup, and interceptors that cannot read the log's end in step with appends | An RPC type that tunnels over the orderer's messaging; one thread serializes fences and appends |
| Appends | The default appender: a thread per follower and one append per round trip, and followers learn a commit only with the next append or heartbeat | An event-driven appender with a window |
| Starting elections | Ratis's timers: a follower sleeps a whole timeout before it checks, so detection takes up to two, and random timeouts split votes over a slow network. The public `startLeaderElection` refuses unless the last entry is of the current term, which is never so after a fence | Own pre-vote and ranked timeouts, and two package-private methods called by reflection |
| Lagging followers | Snapshot notification, which keeps a conflicting open segment | Close Ratis, delete the segments, and start from a base position |

Ratis could be made to obey the rule, so it stays. What remains of it is the log, the durable term
and vote, and the rules for voting, appending and committing.

## Behaviors of Ratis that needed a counter-measure

- It confirms a repeated append, and a heartbeat, before the earlier copy is on disk. Replies now
  leave in order.
- Without a previous entry, a follower may commit one entry more than it has checked. The appender
  clamps the commit index.
- A candidate with commits discards votes from empty logs, which can stall a safe election.
- The match index never falls, so the next index has to ignore it for a wiped follower.
- It shuts down after a process pause of 60 s, and refuses to start after a torn write.
- A forced election that times out repeats without a pre-vote, so its timeout is set to 20 days.

## Measurements

Seven replicas in one JVM under the conformance suite's harness, 30 ms each way, real fsync, on a
shared 32-core machine; one run.

| Measure | Result |
|---|---|
| Leader and the two next in line disconnected, until a new value is applied on the other four (8 times) | 1,635-1,761 ms |
| Those three restarted, until all have rejoined and applied a new value (8 times) | 593-654 ms |
| One value, until applied on all seven (mean of 20, polled every 10 ms) | 98 ms; the network alone takes 90 |
| 1,000 values, 32 in flight | 2,119 ms |
| Idle | 80 ms of CPU a second and 69 threads for all seven, harness and JIT included |

Seven orderer and four peer processes on loopback at 300 operations a second, with the machine's load
average near 100: after SIGKILL of the leader and the next two, a peer's height stood still for 1.74,
1.80 and 1.81 s. While the three restarted, the longest pauses were 1.19 and 0.15 s; the load ended
during the third restart. The audit passed.

## A wrong guess

The first version replaced the log at every `skipTo`. Closing Ratis takes up to a second, since its
log worker polls with that timeout, so a follower that fetches blocks under load could have fallen
behind again after each. The log is now replaced only when the leader reports that it has purged
the entries.
