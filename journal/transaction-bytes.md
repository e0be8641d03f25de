# The bytes of a stored transaction

**Problem.** The limit is 350 stored bytes per transaction at 12,000 tx/s on the reference setup, and the goal 280. Release 0.3.0 takes 287.
Confidential amounts and freezes add a measured 47 with two readers, so the estimate was 340 with three. The reference setup then measured 346.

These are single transactions from the blocks of a network of 4 members, before a debit also read its `freeze/` key, of about 22 bytes.

| Field | Transfer | Offer | Settlement |
|---|---|---|---|
| Organization, identity, contract, function | 8 | 7 | 7 |
| Public arguments | 14 | 22 | 50 |
| The price's commitment | | 34 | 34 |
| Reference | 18 | 18 | 18 |
| Timestamp, expiry, checked distance | 10 | 10 | 10 |
| **Proposal** | **50** | **91** | **119** |
| Versions, required organizations, key count | 7 | 7 | 6 |
| The receipt's key | 23 | 23 | 23 |
| Its operation, read version and guards | 4 | 5 | 7 |
| Its value | 28 | 81, with the envelope's 31 | 27 |
| Debit key; credited key | | | 30; 26 |
| Three empty lists, trailer | 3 | 4 | 4 |
| Secret value with two readers; each further one adds 18 | | 34 | 34 |
| Payments, request tag | | 10 | 14 |
| **Result** | **65** | **164** | **171** |

The mix's mean is 199. An entry's kind, salt, lengths and authorization add about 24. The bundle's session and endorsements add 15 here, with 111
transactions a bundle, and by subtraction about 105 on the reference setup.

## Proposals

These were the candidates before [compression](#compressed-bundles), which overlaps with all of them. Savings are per transaction of the mix, and estimated except for the first.

| Change | Bytes | Saves egress | Cost |
|---|---|---|---|
| Deflate the block log in pieces of 16 KiB: 64% at level 1, 61% at level 6, on these blocks | 85 | No | CPU at every peer; a new log format. It overlaps with the others. |
| A key as its guard rule's index and varint segments | 25 | Yes | Validators must expand it |
| One salt seed per bundle | 15 | Yes | A dropped entry's salt must stay secret, which needs a tree of seeds |
| Organization, timestamp, expiry and versions once per bundle | 10 | Yes | An ID's input is no longer contiguous |
| A pointer to a secret argument includes its envelope, which an offer stores twice | 7 | Yes | Small |
| Numeric arguments as varints | 5 | Yes | A second canonical form |
| Flags for empty lists, and one byte for a packed reference's code | 3 | Yes | Small |

The changes of the wire format together give about 275. A shorter commitment is no option, since it must resist collisions.

## Compressed bundles

On the [reference setup](reference-runs-0.4.md) the busiest orderer sent 102 of 125 MB/s at 88,000 tx/s, so bytes limit the rate too. Each proposal above needs new code in two decoders, and helps only
grain. Compressing the whole bundle at its client changes no other format, and saves at every hop. An orderer still reads only the count.

The table has the bundles of one run with 4 members and 2 million keys, at 14fc5bac. Times are the best of 8 passes with the libraries' decoders, on a shared machine.

| Transactions per bundle | Plain, bytes per transaction | LZ4 | LZ4 HC 3 | Zstandard 1 | Deflate 1 |
|---|---|---|---|---|---|
| 2.7 | 432 | 397 | 393 | 394 | 395 |
| 8.4 | 318 | 265 | 260 | 253 | 252 |
| 17 | 263 | 203 | 197 | 185 | 188 |
| 90 | 232 | 160 | 149 | 138 | 145 |
| At 90: µs to compress; to expand | | 1.7; 0.46 | 8.1; 0.45 | 1.4; 0.58 | 3.4; 0.98 |

Zstandard saves 20 bytes more, but a bundle's validity would depend on which invalid frames one version of its decoder accepts, and a lying member could fork peers of two releases.
LZ4's format fits in five sentences, so peer and audit each have a strict decoder, and a test compares them on damaged blocks. A library compresses.

Expansion is limited to twice the input, since quotas and queues count ordered bytes. A bundle that compresses better is padded.
Compression could also hide a leak from the tests that search files for marker amounts, so their scanner expands every bundle that it finds.

On the reference setup, stored bytes per transaction fell from 346 to 280 at 12,000 tx/s, and to 237 in overload, where an orderer's mean egress fell from 79 to 48 MB/s. These are two runs on different clusters.
