# What each mechanism of rules version 2 gains by itself

## Method

The mechanisms arrived together, so no pair of commits isolates one. An unmerged patch of 53990d72 switched each off:

| Mechanism | Switched off by |
|---|---|
| [Session keys](sdk-session-keys.md) | An unreachable `RoundSigner.MIN_DELEGATED_COUNT` |
| [References outside the state](reference-index.md) | Probing and writing a state key, as under rules version 1, but without adding it to the commit hash |
| [Delivery chains](delivery-chains.md) | The `DeliveryTree` before 8e1b484a, with one relay per organization |
| Each byte stored once | `ArgumentPointers.encodeValue` returning null. Unchanged memos are still not rewritten. |

Off and on alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores, four cases at once on disjoint cores.
A cluster had 4 organizations, one orderer, 200,000 keys (600,000 with many signers) and 7 to 11 cores. It was measured for 10 s after 20 s of warm-up, and
passed `audit --history`. CPU times are a peer's, in µs per transaction.

## Results

| Mechanism | Case | Figure | Off | On |
|---|---|---|---|---|
| **Session keys** | 8,000 tx/s, 1,000 signers | Endorsing threads | 65.0; 64.5; 61.9 | 20.0; 19.7; 19.9 |
| | | Whole process | 123; 118; 112 | 69; 73; 72 |
| | | p99, ms | 266¹; 100; 84 | 76; 75; 75 |
| | | Ledger bytes | 246; 246; 246 | 188; 188; 188 |
| | | Live heap, MB | 85; 84; 84 | 85; 85; 85 |
| | 4,000 tx/s, 250,000 signers² | Endorsing threads | 84; 81; 84 | 80; 76; 78 |
| | | p99, ms | 122; 106; 107 | 107; 101; 112 |
| | | Ledger bytes | 259; 259; 259 | 263; 264; 264 |
| | | Live heap, MB | 125; 125; 125 | 127; 127; 127 |
| | 1,000 tx/s, 100 SDK instances² | Endorsing threads | 176; 161; 169 | 177; 161; 160 |
| | | JIT compiler | 149; 169; 177 | 200; 189; 254 |
| | | p99, ms | 103; 92; 87 | 84; 81; 82 |
| | 1,000 tx/s, 5,030 reads/s | Endorsing threads | 145; 156; 152 | 144; 151; 148 |
| | | p99 of writes, ms | 232¹; 121; 105 | 168; 119; 107 |
| **References outside the state** | `bench validate` on 2 cores: 4 million generated transactions, 10 million keys | tx/s | 127,700; 138,000; 150,500 | 184,100; 190,500; 195,000 |
| | | Whole process | 15.5; 14.3; 13.1 | 10.6; 10.3; 10.2 |
| | | State files, MB | 1,096; 1,096; 1,094 | 727; 726; 726 |
| | | Live heap, MB | 126; 133; 126 | 111; 111; 110 |
| | | Reopening the ledger, s | 0.20; 0.23; 0.26 | 0.22; 0.30; 0.27 |
| | 8,000 tx/s² | Validation, commit and store threads | 24.7; 21.7; 22.4 | 16.2; 15.2; 15.6 |
| | 250,000 signers² | The same | 27.6; 27.3; 28.2 | 25.0; 23.0; 24.3 |
| | 100 SDK instances² | The same | 95; 89; 92 | 92; 88; 89 |
| **Delivery chains** | 16 peers³, 1,500 tx/s | MB that the busiest peer sent | 29; 30; 31 | 12; 12; 12 |
| | | p50, ms | 178¹; 131; 96 | 118; 109; 105 |
| | | Live heap, MB | 47; 47; 48 | 48; 48; 48 |
| | Then 10 tx/s for 8 s | p50, ms | 16.7; 17.1; 15.6 | 18.2; 18.8; 17.8 |
| | | Slowest, ms | 47; 37; 33 | 49; 43; 39 |
| **Each byte stored once** | 2,000 tx/s, memos of about 1 KB | Ledger bytes | 2,627; 2,642; 2,662 | 1,468; 1,463; 1,473 |
| | | Endorsing threads | 65; 67; 73 | 72; 74; 76 |
| | | p99, ms | 305¹; 363; 78 | 125; 199; 125 |
| | | Live heap, MB | 78; 79; 78 | 79; 78; 79 |
| **[Validation without values](validation-without-values.md)** | `bench validate`, 89bbc42 against 352b4e0, in earlier runs | tx/s | 148,600; 166,900; 142,300 | 236,000; 271,000; 287,500 |

1. The virtual cores waited 53 s for the host's during this run, against 2 to 15 s in the others.
2. By a mistake in the script, sessions and references were switched together. Sessions change only the endorsing threads and the bytes, and the
   reference switch only the validating threads, so those rows separate them. Latency, heap and compiler time belong to both.
3. On 8 cores with the first compiler only, so their CPU times say nothing.

## Costs on the remaining workloads

These ran three times with off and on side by side: 4 cores per cluster (8 for the 16 peers of the chains' rows), the first compiler only,
100,000 keys (200,000 with many signers), and 10 s after a warm-up of 13 s. Compare only within a row. No measured operation was refused,
and every run passed `audit --history`. The host was contended in most first runs. A restart is one peer's, from `cluster start` to readiness, after the load.

| Case | Load |
|---|---|
| Idle | 10 tx/s |
| Memos | 500 tx/s with memos of about 1 KB |
| Reads | 300 tx/s and 1,509 reads a second |
| Signers | 800 tx/s from 80,000 identities |
| Clients | 250 tx/s from 40 SDK instances |

Each cell has off, and then on.

| Mechanism | Case | p99, ms | Whole process, µs | Restart, s | Live heap, median MB |
|---|---|---|---|---|---|
| Session keys | Idle | 29; 33; 29 → 39; 36; 32 | | 3.8; 5.1; 3.8 → 3.8; 4.4; 3.6 | 38 → 38 |
| | Memos | 333; 141; 198 → 297; 165; 168 | 1,009; 1,121; 1,112 → 1,064; 1,118; 1,124 | 4.3; 4.6; 4.2 → 4.4; 4.3; 4.3 | 52 → 52 |
| References outside the state | Idle | 37; 34; 32 → 39; 36; 32 | | 3.9; 4.3; 3.6 → 3.8; 4.4; 3.6 | 38 → 38 |
| | Memos | 391; 239; 162 → 297; 165; 168 | 1,094; 1,147; 1,149 → 1,064; 1,118; 1,124 | 4.2; 4.2; 4.2 → 4.4; 4.3; 4.3 | 52 → 52 |
| | Reads | 76; 121; 69 → 86; 115; 74 | 1,718; 1,819; 1,483 → 1,685; 1,804; 1,576 | 3.9; 4.7; 3.7 → 3.9; 4.1; 3.7 | 43 → 43 |
| Delivery chains | Memos | 453; 238; 204 → 421; 249; 280 | 664; 644; 629 → 657; 651; 629 | 4.0; 4.4; 4.0 → 4.1; 4.2; 4.1 | 53 → 53 |
| | Reads | 183; 147; 115 → 230; 174; 91 | 1,059; 1,082; 1,045 → 1,073; 1,086; 1,032 | 4.6; 3.9; 3.7 → 4.3; 4.2; 3.8 | 43 → 43 |
| | Signers | 269; 199; 126 → 249; 156; 114 | 388; 400; 397 → 385; 387; 384 | 4.1; 4.2; 3.8 → 4.2; 4.2; 3.9 | 52 → 53 |
| | Clients | 234; 118; 92 → 186; 136; 80 | 1,066; 1,085; 994 → 1,037; 1,054; 945 | 3.7; 4.0; 3.8 → 3.9; 4.1; 3.7 | 43 → 43 |
| Each byte stored once | Idle | 27; 31; 30 → 39; 36; 32 | | 3.8; 4.0; 3.8 → 3.8; 4.4; 3.6 | 38 → 38 |
| | Reads | 82; 110; 69 → 86; 115; 74 | 1,739; 1,763; 1,485 → 1,685; 1,804; 1,576 | 3.9; 4.2; 3.5 → 3.9; 4.1; 3.7 | 43 → 43 |
| | Signers | 385; 195; 148 → 323; 177; 175 | 638; 689; 699 → 652; 680; 723 | 4.5; 4.4; 4.4 → 4.5; 4.4; 4.2 | 54 → 54 |
| | Clients | 375; 161; 99 → 345; 122; 130 | 1,698; 1,745; 1,618 → 1,711; 1,735; 1,616 | 5.1; 4.3; 4.0 → 4.4; 3.9; 4.0 | 43 → 43 |

The idle rows share one "on" side, and their p99 is of only 100 operations. A bundle at that rate is too small for a session, so the first row's
difference shows the noise. The idle p50 was 17.1; 18.3; 14.5 ms on, and from 14.0 to 18.7 with any one mechanism off.

Validation without values ran as `bench validate` on 2.5 million transactions and 5 million keys, beside those clusters:

| | 89bbc42 | 352b4e0 |
|---|---|---|
| tx/s | 121,300; 113,800; 136,800 | 170,500; 151,300; 193,600 |
| Reopening the ledger, s | 4.1; 5.4; 3.7 | 4.3; 3.6; 3.1 |
| Live heap, MB | 97; 95; 97 | 102; 102; 101 |

**Not run:** validation without values on the five cluster cases, and the chains' goodput on separate machines.

## Conclusions

- Session keys cut endorsement to under a third, and save 58 bytes. With many signers they cost 5 bytes. With many small clients they gain nothing.
  The guess that unused delegations slowed those two workloads was wrong.
- A reference as a state key costs 4 µs and 92 bytes on every peer. The index's own cost is in neither column of `bench validate`, and in both of the clusters'.
- Chains cut the busiest peer's egress to 40%, and add 1.5 ms to an idle network's median.
- Pointers save 44% of the bytes with large memos, for about 6 µs of endorsement.
- Validation without values costs 5 MB of heap. On the remaining workloads, no mechanism raised the median CPU time by more than 1%; their p99 is too
  noisy to show a cost below about a fifth.
