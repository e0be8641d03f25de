# An ordering outage exhausted the gateway's heap

**Found by** a tester (a model): with the orderer stopped and 100 receipts a second with 16 KB memos, a gateway with 768 MiB
exited after 2.5 minutes. Another tester saw the peers' status watches grow without end in the same situation.

**Cause.** After `Unresolved`, the SDK goes on cancelling a transaction for 4 minutes. It had then left both the gateway's
budget and the in-flight limit, and only a count of 131,072 bounded it. A peer kept a watch until the expiry height, which
an outage never reaches; at 500,000 it would have refused all new watches, also after the outage.

**Fix.** The SDK charges unresolved transactions in bytes, and refuses new operations above a sixteenth of the heap or
64 MiB. A peer drops a watch one to two minutes after its last request, and derives its limit from its heap.

Forgetting the oldest transaction would also have bounded the heap, but it ends the cancellation early, and leaves every
caller with an unknown outcome rather than a refusal. We first assumed that the SDK's status checks renew each watch. They do
not while all orderers refuse the bundle, so resubmissions now renew it every 20 s.

**A long outage.** Four members and four `bft` orderers on one busy machine, every process with a heap of 256 MiB. One gateway got
300 receipts a second throughout, a tenth with 16 KB memos, two thirds with a timeout of 5 s. Two orderers were stopped for
21 minutes 40 seconds. The live heap was sampled every 2 minutes.

| Process | During the outage | 100 s later |
|---|---|---|
| Gateway | 39 to 65 MiB | 19 MiB |
| Its peer; another member's peer | 33 to 37 MiB | 37; 32 MiB |
| The running orderers | 32 to 35 MiB | 35 MiB |

Commits resumed within 8 s of the command that started the orderers, and from then on every request got 200. Nothing else was restarted.

A second run stopped two of three `raft` orderers for 20 minutes. The gateway held 45 to 67 MiB, and the nodes 27 to 34 MiB.
Commits resumed within 15 s, and again every later request got 200.

**Cost.** In an outage most calls get 503 at once rather than 504 later, until the old transactions have their verdicts.
Protocol: a client must repeat a watch within a minute.

**Tests.** `OutageTest` and `StatusWatcherTest`.
