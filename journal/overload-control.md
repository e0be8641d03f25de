# Overload: how much a client may have in flight

## Problem

The SDK's limit began at 4,096 whatever the client's share, and every client aimed at the same latency,
which gives no fairness. Peers refused requests after 900 ms in their queue: late, after other
endorsers had worked, and also on a cold JVM below capacity.

## Measurements

`tools/bench/scripts/run-pinned` on a 32-core AMD EPYC VM: 6 organizations with one peer each on 6 shared cores,
orderers on 2, generator on 8. 35 s of ramp to 6,000 tx/s, 20 s at 30,000, 7 s at 5,000;
`organization_zipf` 1.8, so the largest organization offers about ten times an equal share. Endorsement is the
bottleneck. Each row is one run. Rows 1 and 2 ran side by side, as did rows 3 and 4, on a busier host
and with a new state store and routing. **The changes were not measured one by one.**

| Design | Goodput, with recovery | Admitted p99 | Refusal p99 | Refused in the ramp | Smallest organization commits |
|---|---|---|---|---|---|
| 1. `2ecd318`, `raft` (its audit gave no result) | 7,304 | 3.3 s | 2.2 s | 362 | 92% |
| 2. Limit = rate x target by share; newest verdict signals congestion; queue age limit 5 s; no copies to a working peer; validation first | 9,353 | 6.9 s | 0.59 s | 0 | 100% |
| 3. Plus: 10% late verdicts signal congestion; refusal by predicted wait; newest waiter first; `raft` | 7,373 | 5.3 s | 0.71 s | 869 | 82% |
| 4. The same, `bft` | 7,691 | 5.9 s | 0.75 s | 0 | 80% |

The smallest organization offered about 1,400 tx/s during the overload, which is about an equal share.
In every run p99 was under 1 s within 2 s after the overload.

**No design meets an admitted p99 of 3 s here.** The guess behind row 2 was that the client's limit
alone would bound the endorser's queue. It bounds the mean, while the operations that need the slowest
endorser hold most of the limit. Row 3 bounds that queue, but moves about 200,000 refusals from the SDK
to the peers, and the tail stays: commits swing between 2,000 and 14,000 a second with a period of about
3 s. The cause is not known. Suspects are the suspension of an organization's only peer after
`OVERLOADED`, and the pause for validation.

## Other findings

- Raising the orderers' throttle from 800 ms to 1.8 s of lag, so that the SDK would act first, let the
  backlog in `AdmissionTest` reach 2.3 s. It stays at 800 ms.
- Not hedging a working peer made fast operations wait 291 ms for a slow member in `PeerFaultTest`. A
  bundle therefore does not wait for an organization that is much slower than the client's own.
- The generator woke an SDK thread per call. With calls handed over in 2 ms batches and sleeps of at
  least 250 µs, its dispatch p99 at 30,000 tx/s fell from 874 ms to 41 ms (rows 1 and 2).
