# The bytes of a stored transaction

**Problem.** The limit is 350 stored bytes per transaction at 12,000 tx/s on the reference setup, and the goal 280. Release 0.3.0 takes 287.
Confidential amounts and freezes add a measured 47 with two readers, so the **estimate is 340** with three. It has not been measured there.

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

None is built. Savings are per transaction of the mix, and estimated except for the first.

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
