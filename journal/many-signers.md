# Many signers

## Problem

With 500,000 signers, 4 peers refused 5% of 12,000 tx/s and took 168 µs per transaction, against 92 with
few signers. An endorser caches 65,536 keys, so most proposals miss. In a CPU-time profile of all nodes,
the test that a key has prime order had 4,854 of 19,604 samples, and all signature verification 3,110.

## Options

| Option | Result |
|---|---|
| Test only that the key is canonical, on the curve and not of small order (kept) | 471 of 15,515 samples. Enrollment still makes the full test. A key of mixed order needs a faulty organization or initial state, and only its owner can sign with it. |
| No test | Not built. It would save those 3%, but anyone can sign for a key of small order. |
| A larger cache | Not built. It moves the limit, and does not help after a restart. |

The generator was a wrong suspect: it derives all keys before the run.

## Measurements

6,000 tx/s for 20 s after a ramp of 25 s. Both builds ran at the same time on 24 shared cores, at load
averages of 75 to 125. The first pair was profiled. All runs passed the audit.

| | Peer CPU, µs per transaction | Refused of 120,865 | p99 without refusals, ms |
|---|---|---|---|
| Before | 171; 216; 203 | 0; 11,836; 13,696 | 563; 1,396; 1,591 |
| After | 118; 143; 127 | 0; 2,281; 0 | 410; 1,182; 930 |
