# Who is at the other end, and is it still there

## Identity

A handler needs the caller's organization, and the set of organizations changes at run time.

| Option | Result |
|---|---|
| One trust store of all roots; the organization is the owner of the root that verifies | Rejected on paper. A member controls its own list of roots, so it could list a root with a rival's subject and key, and the rival's certificates would verify under two organizations. |
| Node IDs in certificates | Rejected on paper. Members generate their keys before the genesis assigns IDs. |
| The subject names the organization and node, and only that organization's roots are tried | Chosen. One path validation per connection and configuration; a message costs one comparison. |

The key and its certificate share one file, which is read at each handshake. With two files, a
renewal has a moment at which they do not match; a watcher needs a thread in each process.

## Failure detection

A paused process keeps its TCP connections, so only a missing response reveals it. gRPC's client
does not ping more often than every 10 s, and backs off for up to 2 minutes between connection
attempts, with no public setting for either.

| Option | Result |
|---|---|
| TCP keepalive and `TCP_USER_TIMEOUT` | The kernel of a paused process still acknowledges. Not built. |
| Server pings every 2 s, client read timeout | A server pings only a silent client, so a client that only sends would time out on a healthy server. Not built alone. |
| The same, plus one probe RPC after 3 s of silence, and a disconnection after 6 s | Used at first. The guess that the server pings every 2 s was wrong: gRPC raises that interval to 10 s too. Every idle connection was therefore probed, and 1,000 took [7% of a core at each end](scaling.md#connections). |
| Pings every 20 s, and the probe only while a call is open. An SDK stream counts only after a request. | Chosen. With a stopped server, both kinds of call failed after 5.5 s. A server holds a dead client's streams for 26 s. |

While a channel is in `TRANSIENT_FAILURE`, a timer calls `resetConnectBackoff` after 0.1 s, doubling
to 1 s. None of the alternatives was timed.

## 63 JVMs on one machine

With more nodes than cores, the launcher selects the serial collector, the first-tier compiler only
and two active processors. One run, on 32 cores shared with unrelated builds (load average 70 to
130), with 14 organizations of 4 peers, 7 `raft` orderers and 200,000 keys:

| Measure | Value |
|---|---|
| `cluster up`, preload included | 21 s |
| Per node when ready | 170 MiB resident, 37 threads, 4.7 s of CPU |
| Per node after 75 s of load | 217 MiB resident, 24 s of CPU |
| 600 tx/s for 60 s | 36,129 of 36,129 committed; p50 222 ms, p99 657 ms |
| The 15 s warm-up before it | 533 operations refused; p99 up to 5 s |

The default JVM options were not run for comparison, so the gain from these is unmeasured.
