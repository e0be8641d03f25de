# Comparing many peers' states

**Problem.** `audit --history` of 2 million transactions on 40 million keys with 55 summaries took 11 minutes. A summary
held one SHA-256 over all rows in key order, and the audit recomputed it on one thread for each peer.

| Option | Passes over the state | Verdict |
|---|---|---|
| Cache the digest by height | One per distinct height, on one thread | Running peers flush at different heights. Kept for summaries of earlier releases. |
| A Merkle tree over key ranges | One, and the changed ranges at each height | Uniform traffic changes nearly every range, and all hosts would have to agree on the boundaries. Not built. |
| A sum of row hashes | One, on all cores, and two hashes per change | Chosen. |

**Cost.** A sum is weaker than a hash: whoever chooses thousands of rows can reach any sum. A summary is its host's own
statement anyway, so it only ever detected damage. The auditing host's peers are still compared row by row. The sum also
ignores the order of keys, so `--write-summary` now checks that itself.

## Measured, at a tenth of the size

200,000 confidential transactions of `harvest-peak.yaml` on 4 million keys; one local peer with its member's key, the history, and 55
renamed copies of another peer's summary. The runs alternated on 8 cores that other builds and tests used too, so the wall times are noisy.

| | Wall time, s | CPU time, s |
|---|---|---|
| Before | 89; 113; 103; 113 | 140; 131; 139; 155 |
| After | 17; 30; 18; 59 | 76; 73; 79; 83 |
| After, with the summaries' states edited to 55 heights (54 then fail, as they must) | 17; 28; 36; 40 | 81; 76; 76; 82 |
| `--write-summary`, before | 6.7; 6.6 | 11.7; 9.3 |
| `--write-summary`, after | 7.1; 7.9 | 12.8; 12.2 |

The full size was not run, so the target of 90 s is not shown to be met. Ten times the best run would miss it, but a run this short
includes the JVM's warm-up. The remaining profile is flat: the history's join, signatures, the initial state's hash, stage 2, the opening invariants
and the row sum each have 140 to 230 of about 2,200 samples. Those three passes over the initial state could be one.

## Measured at full size

A first run on 8 contended cores took 266 s and 362 CPU-s, for 1.8 million transactions. Its profile showed two sequential parts that a tenth
of the size had hidden: loading one history file took 23 CPU-s before anything else began, and comparing the local peer's rows took 33 of the replay thread's 74.

| Change | What it addresses in that profile |
|---|---|
| A store is compared, and summed, in one key range per core. Each table must stay within the manifest's bounds, so no row escapes between ranges. | 33 sequential CPU-s |
| Histories load while the initial state is checked | 23 sequential CPU-s |
| A digest is a clone, and a section is read without asking for the file's size | About 4% of all CPU time |

They were timed only together, and the earlier build not on an idle machine. With 2,048,373 transactions, 40 million keys and 55 summaries of one
height, `time-audit` took **63; 62; 66; 72; 58; 59 s** on 8 cores, and 301 to 371 CPU-s, while the machine's other cores ran benchmarks.
That meets 90 s and misses the goal of 45 s, which is about the CPU time divided by 8. The next gains are one pass over the initial state in place of
three (the opening invariants and the row sum take 11% each), and the look-ups of keys (18%).
