# What a faulty orderer can cost

## Problem

The simulator showed that the protocol is safe. It did not show what two colluding orderers can do
to latency, memory and the peers. `FaultyOrderer` does, with real processes, and a second reading
of the plugin and the lanes looked for the same.

All runs below: 7 orderers on one 32-core machine whose load average was between 40 and 220 from
other work. **The latencies show large effects only.** No change was timed alone or alternately.

## Making every pair cheap

A replaced leader does not lead again soon, and a rejoin buys only one view change per 5 s. So all
seven run the faulty main class, and each pair of behaviors goes to the leader of that moment and
its successor. The cost: penalties and proofs of earlier pairs stay, and favor later pairs.

## Findings and choices

| Finding | Evidence | Options | Choice |
|---|---|---|---|
| One message of empty submessages can exhaust the heap of any node: 16 MiB decode to 8 million objects, and a block from an orderer can have 64 MiB. | reading | lower size limits (blocks need them); checks per service (too late, after decoding) | Count fields in the transport before decoding, for messages above 512 KiB. |
| A flood could put 16 MiB of messages ahead of all timers, and the excess was decoded before it was dropped. | reading | a cap on each sender's loop time (would slow a single busy correct lane) | Flow control by rate, and 2 ms slices. At 150 tx/s under two floods, p99 was 0.4 to 0.9 s from the fifth second. |
| A faulty lane ignores the admission throttle, which then throttles only correct organizations. | reading, then a run | detect replays (evaded by changing a byte); a fixed cap | Delay receipts, max-min fair over lanes. |
| A leader that withholds proposals and batches from two orderers is not replaced, since two wishes are too few. Their fetches took one commit per round trip, and a timeout whenever the rotation reached a faulty source. | p99 2.4 to 3.8 s at 150 tx/s, against 0.3 s without faults | replace the leader on f wishes (lets the faulty ones change views at will) | Fetch up to the highest commit, and avoid a silent source for 10 s. The gain is not measured. |
| A leader could be slow for a tenth of the time, and got a new allowance whenever it led again, which false rejoins can arrange. | reading | skip suspected leaders (the union of all lists can cover every orderer) | A hundredth of the time, and the total outlives the view. |
| A wrong header signature was verified again at each repetition. | reading | | One check per signer and block. |
| A damaged closed Raft segment left a gap in the log. | reading | fail the start | Delete it and the later ones; the rejoin rule covers a shorter log. |

## What failed

- The first lane limit started at 50,000 tx/s and fell only when peers reported a lag. A second of
  flood queued more than the peers cleared in the 9 s of the run, and clients were refused in every
  second. The limit now starts at 4,000 and rises with use. In `LaneThrottleTest` (peers at 20,000 tx/s,
  two lanes offering 100,000) the lag stays under 500 ms, where the first design reached 594. On
  the loaded machine clients were still refused throughout a 12 s flood, but also before it.

## Other figures

At 150 tx/s, with the worst p99 of a second and then that of the last three of 9 s: a stalling leader
followed by a slow one, 2.0 s and 0.28 s; forged blocks with false heights, 0.18 s at the end.

All 91 pairs of the 14 behaviors ran for 5 s each, on two clusters at 60 tx/s. No node stopped, and
`audit --history` passed on both. The load average was above 130 and most seconds had refusals, so
that run says nothing about recovery times.

## What remains

- A leader can add about 250 ms plus two round trips to every commit without being replaced.
- The limit on lag proved too weak at peak; see [flooding lanes](flooding-lanes.md).
