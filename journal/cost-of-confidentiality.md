# The cost of confidential amounts

**Question.** Does a network with confidential amounts keep 85% of the goodput of 0.3.0 (95b98263)? **It does not:** it keeps
80% in overload, and 64% at the highest step without refusals.

All runs alternated on an otherwise idle machine of 32 cores, and passed `audit --history`. Four peers share 8 cores, and each endorses
most transactions. In a network of 14, a peer endorses a quarter of them, so the ratio should be better there. That was not measured warm.

## Warm: `run-short warm-capacity`

The new build also has atomic transactions, customers and freezes, which these figures do not separate from the secrets.
The machine's other 16 cores ran the same audit and `time-operations` beside both builds.

| | 0.3.0 | Confidential | Ratio of medians |
|---|---|---|---|
| Best step of 5 s, tx/s | 77,631; 82,638; 78,854 | 63,152; 53,649; 63,148 | 0.80 |
| The same without refusals | 77,631; 77,009; 78,854 | 49,578; 48,646; 56,541 | 0.64 |
| At 25,000 tx/s: p50, ms | 87; 88; 85 | 92; 96; 93 | 1.07 |
| p99, ms | 159; 131; 122 | 132; 141; 132 | 1.00 |
| A peer's CPU, µs per transaction | 32; 33; 32 | 44; 44; 43 | 1.37 |
| Of that, endorsement | 12.2; 13.0; 12.5 | 19.6; 21.5; 19.9 | 1.59 |
| Validation and commit | 7.7; 8.2; 7.8 | 8.8; 8.9; 8.8 | 1.13 |
| Other threads, the balance index among them | 5.5; 5.3; 5.7 | 7.5; 7.3; 7.4 | 1.35 |
| The generator's CPU with its SDK, without the compiler | 48; 36; 37 | 39; 42; 39 | 1.07 |
| Stored bytes | 201; 200; 200 | 247; 246; 247 | 1.23 |

## Cold: `run-short capacity:75000 many-members`

This was the first attempt, before atomic transactions. It measured the warm-up by mistake: both builds were overloaded from the start,
and their compiler threads were busy to the end. It does show that the larger code recovers more slowly from a cold start under load.

| | 0.3.0 | Confidential |
|---|---|---|
| 4 members, tx/s | 42,027; 49,408; 51,367 | 22,725; 20,434; 29,311 |
| 14 peers on 13 cores, of 12,000 tx/s | 11,629; 11,644; 11,442 | 8,431; 7,376; 9,851 |
| Their stored bytes | 316; 309; 313 | 413; 445; 401, in smaller bundles |

## Profile

JFR's CPU-time samples of a bank's and a trader's peer on a loaded machine, 1,100 to 1,300 of the endorser each. The profile is flat.

| Part | % of endorsement |
|---|---|
| `SecretEvaluator`, with all below | 15 to 16 |
| Finding an amount's operand and sealing it | 8 to 9 |
| Decrypting | 4 |
| Reading a balance | 3 |
| Building the section of secrets | 3 |

The wrong guess was that the validators' allocations matter. Parsing results, secrets included, is 4% of the validation threads and
under 1% of the peer, so it was left. An amount is now decrypted without `BigDecimal`, and an argument pointer is found without
two strings. The profile puts these at 1 to 2% of the endorser each, which is below the noise, so they were not timed alone.

Untried: resolving each operand once in place of four hash maps per call; one HMAC state per pair key; a path without a vault for
functions that have no secrets. `PeakLedgerGenerator` still writes no payments.

## The preload

It cannot hold encrypted offers: a wrap depends on the network ID, which covers the preload, and on private keys, which a host that
regenerates the state lacks. On 40 million keys, nearly every settlement therefore took a public offer and skipped one decryption.
The generator now prefers a run's own offers. It keeps about 1,024 per buyer, so that a settlement does not follow its offer at once.
Their records are more often in memory than preloaded ones were. A balance needs no such change, since all its payments are confidential.

## CPU time by operation: `time-operations`

A peer's µs per operation without the compiler, at 4,000 a second; the median and range of six runs of 5 s. The runs were cut off at 150 s,
so **their final audit did not run**, and only two reached the customers. A separate small run of all these operations passed `audit --history`.

| Operations | Whole peer | Endorsement | Validation | Ratio to the first |
|---|---|---|---|---|
| Offers and settlements | 140 (128 to 157) | 60 | 27 | 1 |
| The same across banks | 149 (138 to 164) | 65 | 29 | 1.06 |
| Loan | 183 (171 to 194) | 82 | 47 | 1.30 |
| Letter of credit | 119 (113 to 127) | 47 | 27 | 0.85 |
| Shipment | 106 (100 to 109) | 41 | 24 | 0.76 |
| Payment | 108 (99 to 124) | 40 | 25 | 0.77 |
| Payment among a million customers, without skew | 114; 117 | 44 | 30 | 0.82 |
| Rejected payment | 77 (72 to 80) | 29 | 18 | 0.55 |

Fixed costs per block and bundle are much of each figure at this rate, which draws the ratios towards 1. Each row is the mean of its steps.

The small run found a false alarm: the audit took a buyer's bank from the changes of net positions, and a bank that buys for itself
changes none at its own bank.
