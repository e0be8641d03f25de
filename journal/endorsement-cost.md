# The cost of an endorsement, and the rate of roots

## Sessions

`tools/bench/scripts/profile-peers --rate 24000 --keys 1000000 --ramp-s 15 --warmup-s 15 --duration-s 8 peer=`,
without its audit: 14 peers on an otherwise idle 32-core AMD EPYC VM, alternating. The host was
overloaded during the first pair. The commits differ by all of rules version 2, and only the newer sends references.

| Commit | Worker µs per endorsed proposal, mean over the peers | Roots a second | p99, ms |
|---|---|---|---|
| 1733ee2 | 95.3; 81.3; 80.6 | 360; 625; 623 | overloaded; 175; 170 |
| 810c6aa7 | 37.2; 34.3; 34.4 | 1,039; 1,051; 1,047 | 168; 127; 118 |

The aim of 20 µs is missed. Each request still costs one verification, 47 µs, and at this rate a
request has about 7 proposals. On the reference setup at 73,000 tx/s, one run gave 27 µs.

A profile with 28 proposals a request, on a busy machine, is flat:

| Part | Share |
|---|---|
| The contract function, about half of it in reads of the state | 38% |
| The session signature | 14% |
| The identity's record | 9% |
| Converting and encoding the result | 7% |
| Key claims; hashes; decoding; waiting for the queue | 3% to 4% each |

The identity is now read only after a block with an identity transaction. That gain was not timed
by itself. The first two profiles showed 75 µs, because `cluster up` had selected the first compiler only.

## Roots

The window grew with the peer's own utilization, which falls when clients spill to more peers: the
opposite of what bounds the rate. It is now divided by organization, and multiplied by the effective
number of the organization's signers in recent blocks. A network-wide count would let a rival lengthen
everyone's window, and a plain count of peers would double it for one hedged request. In simulated
time, 1 to 70 busy peers sign 0.9 to 1.7 roots per window (`RootRateMeterTest`).

With one endorser per organization the window is shorter than before, which costs 420 more
verifications a second. A faulty member's own peers are not bound by it.
