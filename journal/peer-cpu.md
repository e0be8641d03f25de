# The CPU cost of endorsement and stage 1

## Problem

At 30,000 tx/s, endorsement and stage 1 were a peer's [largest items](tuning-the-reference-setup.md).
The goal was to halve the CPU per transaction. **It was missed:** the cost outside endorsement fell by
13%, mostly through [JVM options](peer-jvm.md), and allocation by 46%.

## Profile

async-profiler, on a throwaway driver that replayed the blocks and proposals of 14 organizations in one
warm thread against 3 million keys.

| Work | Largest parts |
|---|---|
| Endorsement | The client's signature 82%, nearly all in ACCP's assembly; the contract 6% and its reads 5%; claims 2% |
| Stage 1, at 0.09 roots per transaction | Root signatures 63%; SHA-256 compression 10%; decoding and checking transactions 10% |

The guess was that contract execution, identity reads and encoding were large parts of endorsement. They
are not, so the contract is unchanged. In a running peer that was still compiling, the signature took 49%.

## Each change by itself

`tools/bench/scripts/profile-peers --warmup-s 20 --duration-s 20`: 14 peers and one orderer on a dedicated
virtual machine with 32 AMD EPYC cores, 5 million keys, 20,000 tx/s, measured from about 40 s to 60 s after
a cold start. Each JVM is sized for 2 cores and 8 GiB, but not pinned. The variants ran side by side, on two
or three peers each, in rotation. Figures are means of 8 runs, one for each row of
[batching-windows.md](batching-windows.md#window-lengths). All runs passed `audit`.

| Each row adds | Outside endorsement, µs/tx | Stage 1 with prefetch | Stage 2 | Allocated, kB/tx | µs per endorsement |
|---|---|---|---|---|---|
| Start, on ZGC | 34.4 | 13.2 | 2.6 | 13.0 | 100 |
| G1, fixed young generation, huge pages | 31.7 | 12.3 | 2.3 | 10.1 | 95 |
| One digest per thread; decoding on arrays | 31.2 | 12.1 | 2.2 | 8.1 | 94 |
| `RunCache`; a reused block buffer; no key copy | 30.7 | 11.5 | 2.1 | 6.8 | 92 |
| `InlineSmallCode=1000` | 29.8 | 11.6 | 2.2 | 7.1 | 92 |

Stage 1 fell in all 8 runs at each of the first three changes. The total is noisier: the two code changes
made it worse in 2 and 3 runs, and the last row beat the first in all 8. The last column depends on which peers
a variant gets, ranges from 76 to 121, and shows no gain beyond that noise.

`RunCache` holds identities, which every transaction reads and which lie in the oldest run. An
[earlier cache](state-store.md) lengthened collections because cold keys kept replacing its slots. This
one admits a key at its second read, and needs no invalidation because it belongs to an immutable run set.

## What is left

Only fewer verifications can halve endorsement. None of these options was built.

| Option | Assessment |
|---|---|
| Only the creator's own peer checks the client's signature | Rejected: one compromised peer could act as any identity of its organization. |
| An identity signs a challenge once per connection, and foreign endorsers then trust the stream | Closes that hole, and would save over half of a foreign endorsement. An identity and its own peer could together commit a signature that `audit` rejects. |
| One signature per identity and bundle | With 71 signers per organization, few proposals of a subset share one. |
| Precomputed tables per public key | Needs curve arithmetic outside ACCP. |

A scrape of `/metrics` allocates about 12 MB, because JDK 25's `BufferedWriter` grows by one write at a
time. At `bench`'s one scrape a second it costs about 1% of a core.

## The event loop's cost per block

At 75,000 tx/s every peer's event loop took 12% of a core, so copying and encrypting blocks was the suspect. A stream of
20 blocks of 770 KB a second between two otherwise idle transports, on a shared machine, refuted that: it takes the sender 2.1 to 2.5% of a
core and the receiver 3.3 to 3.8%. The rest is requests on an endorser, and two outgoing streams on a relay.

Of the receiver's time, decoding had 30%, HTTP/2's reassembly of frames 17%, decryption 14% and the kernel 13%.
Decoding from an array saved one copy of three: 3.76; 3.76% fell to 3.31; 3.23% in alternating runs. Aliasing would save
another, but any retained field would then keep its whole message in memory, outside every budget.
