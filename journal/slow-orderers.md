# Slow, paused and returning orderers

## Problem

The [clients](delay-is-not-overload.md) had stopped taking delay for overload, but the orderers had not. Their fixed timers added work and refused bundles just when a bare quorum was slow,
a pause got correct lanes limited, and a site's return had once cost a p99 of 6 to 10 s. [Stalls](../docs/reference/ordering.md#stalls) has the rules that followed.

## Method

`PeakScenario` runs seven real orderers in simulated time, in four sites at 12,000 tx/s. A message takes 30 µs plus 5 ns a byte at each end, a verification 60 µs, and a cold process six times as long at first.
These costs are guesses that give the event loop 15% of a core, where the reference setup measures 28%. A client takes a refused bundle to the next orderer, and never resubmits an accepted one, so the model has no duplicates.
Cells are seeds 1 and 2, or one seed. Each row names the change that its counter belongs to; the changes were not removed one by one.

| Scenario | Measure | Before | After | Change |
|---|---|---|---|---|
| A bare quorum's slow follower pauses for 5 s | Refused submissions | 5,848; 5,213 | 0; 0 | Stalls are no wait |
| | Batches sent again | 361; 468 | 17; 17 | Only a probe |
| The same with its leader | View changes | 1; 1 | 0; 0 | No wish without a running quorum |
| All pause for 6 s | Refused submissions | 1,638; 2,339 | 0; 0 | Stalls are no wait and no lag |
| Two of five vote 150 ms late | Verifications in 2 s | 14,151 | 9,028 | A proposed batch needs no certificate |
| Two of five send up to 900 ms late | View changes | 4 | 0 | Timeouts follow the round trip |
| One of five sends 600 ms late | Refused submissions | 1,012; 765 | 48; 45 | The slow orderer itself still refuses |
| The peers get blocks 500 ms late | p99 after 6 to 12 s, ms | 344 to 587 | 140 to 144 | The fair share learns the delay |
| The peers stop for 3 s | The throttle outlasts that by, s | 11.5 | 5.3 | Faster growth while they are idle |
| Clients offer 20 times a lane's rate (`AdmissionTest`) | Longest wait, s | 8.2 | Under 1.1 | A congested queue holds a second of work |
| Two cold orderers return after 50 s | Current after, s | 20.2 and 22.2 | 7.9 and 8.4 | Only whole blocks while far behind |
| | Batch requests in 30 s | 161,000 | 800 | With the later, longer block interval: 4,500 |

## Processes

`run-orderer-faults --pin bare-quorum pause-all` on an otherwise idle 32-core VM, without network delays or an audit: seven orderers and seven peers of two cores, at 12,000 tx/s. The versions alternated.
They are 6ac0090b, and that commit with only these changes, so both lack the clients' later ones. The nodes had no warm-up, and the first pause came 17 s after the load began.

| Three runs each | Before | After |
|---|---|---|
| Bundles that the orderers refused | 1,216; 890; 812 | 83; 1; 0 |
| Batches sent again | 391; 341; 343 | 17; 19; 20 |
| `Limiting the lane` lines | 5; 0; 7 | 0; 0; 0 |
| Thousand transactions ordered beyond the committed operations | 77; 79; 60 | 19; 26; 23 |
| The later of two restarted orderers is current after, s | 17.8; 4.6; 6.0 | 3.0; 2.5; 4.4 |
| Operations refused around the pause of all | 17,551; 0; 0 | 0; **271; 995** |
| Operations refused in the bare quorum's 36 s | 55,988; 64,780; 26,855 | **41,219; 60,823; 63,551** |

**The callers gained nothing here.** The orderers refused almost nothing, and I did not record who did. The likely cause is the cold peers, which get the backlog at once.
The reference setup, whose nodes were warm, refused no operation in the bare quorum's pause even before.

## What failed

| Variant | Result |
|---|---|
| Forgive the wait only while the queue is not empty | A paused orderer's backlog is in its sockets, and arrives after the pause: 400 refusals remained. |
| Forgive the wait, but keep each organization's 4 MiB | The largest member's 5 s need 5 MB: 160 to 260 refusals. |
| Start the throttle only if more is ordered than the peers commit | Both rates jump with the large blocks of a backlog. With peers at 22,000 tx/s it still refused 770. The stall's length is the steadier measure. |
| Any gap of 300 ms between blocks is a stall | It passed the simulation. But after a real power loss, saturated orderers finalized under ten blocks a second, and would have queued 16 MiB. It is 1 s now. Rejected by reading. |
| A stall of consensus alone is forgiven too | An orderer with certified batches and no blocks cannot tell whether it is the one that is cut off. `OrderingTest` requires its refusal. |
| An orderer is current only within 8 blocks of the others' reports | No change: a saturated orderer reads those reports late. |
| The fair share grows by 1% a step between 150 and 400 ms | Two floods then raised the lag to 502 ms, against a limit of 500. It is 0.5%. |

Not built: scaling the lane's 500 and 1,500 ms by a measured round trip. A stopped lane does less work and then cuts larger batches, so only its refusals did harm.
Nor do orderers drop a bundle that they have seen in a block, since each would have to hash all lanes' bundles.

## The power loss

I expected the orderers' start to hold the recovery back. In a run on the reference setup before these changes, it did not. Seconds from the start of the processes:

| Orderers listen | Markers confirm the disks | Orderers are current | Half of the peers have started | Half are ready | No refusals |
|---|---|---|---|---|---|
| 2.5 to 4.8 | 7.1 to 8.3 | 8.8 | 8.4 | 13.2 | 45 |

Five peers opened their ports late, so each orderer waited the 5 s of [the check at the peers](../docs/reference/rejoin.md#the-check-at-the-peers), which protects confirmed blocks. All later steps took 0.5 s. Shorter reconnection
delays would have gained nothing, and were not built.

The loss came later. In the 30 s from second 16, the orderers ordered 765,000 transactions, more than twice the distinct ones. Their queues held bundles for up to 3.5 s, and a batch took 2 s more,
so the clients resubmitted accepted bundles. [Three leaders were replaced](bugs/slow-quorum-replaces-its-leaders.md).

One later run had these changes and those of the clients and peers (358a3f5d). The throttle never started, no working leader was replaced, and the mean wait in the two sampled queues was at most 0.8 s.
But **refusals still ended only about 40 s after the start**. The slowest orderer listened after 9 s and needed another 5.6 s, so the quorum was current after 15 s; I did not isolate those 5.6 s.
That orderer's lane was also limited once, 14 s later, for its duplicates.

A peer's thread for its own orderer's markers now has the priority of its event loops. That was not measured. The `marker` stage's mean of 28 ms in that run was no vote's wait: it included the calls to the two own peers in another site.

## What remains

- A cold orderer takes clients once it is within 1 s of the others. In the model that costs its clients one or two seconds with a p99 of 330 to 820 ms. It can also lead while it is cold.
- After a power loss, no survivor can show that the view is uncontested, so each returning orderer costs two view changes, plus those of absent leaders: seven on the reference setup, with a worst second of 0.9 s.
- A sudden delay of over 800 ms to most peers still starts the throttle for some seconds. Until it passes, it looks like peers that have stopped.
- One slow orderer in a bare quorum is on the path of the acknowledgement, both votes and the header signature. Sending 80 ms late raises the model's p99 from 140 to 300 or 340 ms.
