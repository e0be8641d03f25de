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

## Reading ahead

At 75,000 tx/s on the reference setup (53990d72), the one read of a receipt had 33% of the workers' Java samples, and all other
reads 11%. A read is a chain of cache misses: filters, block index, key block, value group. Grain now predicts the receipt's key
from the arguments, and the peer reads up to 64 keys in step.

| Option | Result |
|---|---|
| A predicted key (kept) | Each request chose at random whether to read ahead, in one process. On a shared Intel machine with 8 million keys and 22 proposals a request, 17.2 to 21.0 µs per proposal fell by 0.2 to 0.7 in all 12 periods, without the session's 5.5. |
| Running each function until its first read, and aborting it | Rejected on paper: the exception would cost about what the batch saves. |
| Keys that the client sends | Rejected on paper: the first endorser has no result to take them from. |

Converting the UUID without branches, and comparing argument names by identity, each addressed 2% of the profile. Neither was timed by itself.

On the reference setup at 75,000 tx/s, the workers took 27.1 and 27.8 µs per proposal in two runs before all three changes, and 25.1 in one
after them. Those runs had other machines and other changes too. The aim of 20 µs is still missed.

Before the two small changes, a CPU-time profile with native and kernel frames had, at 22 proposals a request:

| Part | Share |
|---|---|
| Per request: the session signature; waking the worker and reading its CPU clock | 18%; 8% |
| Reads of the state, of which 5% prove that no other bank has the buyer's account name | About 27% |
| The rest of the contract | About 15% |
| Converting and encoding the result | 6% |
| Cached identity and delegation; decoding; hashes | 4% each |
| Key claims; the reference | 2.5%; 1.5% |

Only larger requests would reduce the first row. With 500,000 signers, verification is 52% and decompressing the enrolled key
8%. A list of the points of small order would save the latter, and was not built.

## Queries

Each query had its own signature, which cost more than the read. Reports and blocks already accepted the identity's
reader credential, a bearer token that gives access to the whole ledger, so queries now carry that. The client signs it once, and
the peer verifies it once per version of the identity. Session keys were the alternative, but a batch of queries rarely has more
than a few, so they would have saved little.

At 3,000 point reads and 20 range reads a second, the read workers took 140 µs per read before and 60 after, in one run side by side on a shared machine.

This was not what delayed operations through gateways. On the reference setup at 53990d72 their p99 was 491 ms, while the read workers took 2% of a
core. On one machine, gateways and reads added 3 ms to the median. That run had been its network's first, with the orderers' compilers still at
a fifth of a core.

## Roots

The window grew with the peer's own utilization, which falls when clients spill to more peers: the
opposite of what bounds the rate. It is now divided by organization, and multiplied by the effective
number of the organization's signers in recent blocks. A network-wide count would let a rival lengthen
everyone's window, and a plain count of peers would double it for one hedged request. In simulated
time, 1 to 70 busy peers sign 0.9 to 1.7 roots per window (`RootRateMeterTest`).

With one endorser per organization the window is shorter than before, which costs 420 more
verifications a second. A faulty member's own peers are not bound by it.
