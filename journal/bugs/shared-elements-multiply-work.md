# Small elements that name a large one multiplied every reader's work

**Found** by testers, which are models, on real processes. One member alone could do each of these within all limits:

| Transaction | Effect |
|---|---|
| 250,000 legs of one byte on a key of 512 bytes, with the largest amount | An event of 750 MB. Streams were cut for good, and a gateway that showed the block ran out of memory. |
| 35,000 payments of one amount with 7,000 readers | 2 s of decoding and 4 GB of copies, at every stream and replay |
| Invalid ones with 31,000 legs, or with 255 parts and 2,950 nested calls | Other members' deposits took 5 to 8 s |

**Cause.** Rules version 4 added elements that refer to others by an index. Consumers visited the referenced element once per reference, while admission counted bytes, and compressed ones.

**Fix.** Each consumer now visits each key, value and part once per transaction. That applies at once, since stored blocks can hold these shapes and readers also decode invalid transactions.

| Consumer | Was done for each | Now |
|---|---|---|
| Decoder of peers and SDK | leg: scan of the key; call: all parts; part: all calls; event: all parts | One check and one object per key; a binary search of the parts |
| Events, blocks, replica | payment: copy and decryption of the value; overflow: a new change | One sum per account. A sum beyond 64 bits is split only while the extra changes stay within 4 times the result's size, and otherwise its amount is `null`. |
| The same | nested call: decryption of the argument that it names | An argument is shown for the first call that names it. |
| Proofs | record: a search for every secret; leg: decryption | One pass over each record |
| Balance index, confined identities | leg: guards and hash of the key; payment: decryption | Once per key and value |
| History and reports | key: all calls, and a copy of the return value; row: the whole transaction | `CallsByKey`; a page decodes a transaction once |
| History's postings | leg of an own account: a stored copy of a value that does not decrypt | No copy of a value with more readers than members. `FaultyResultsTest` found this: the forger's own peer died. |
| Endorser | payment and argument: all values; delta: a copy of all deltas | Maps; deltas are appended |
| Audit | call: all keys, calls, events and values; leg: guards, readers and hash | Indexes per transaction. `--write-amounts` sums a key's legs from the eighth on. |

Orderers pace and throttle a compressed bundle by its plain length. Rules version 5 also refuses repeated legs, more than 1,280 calls, and payments or foreign readers in the identity contract, so that programs outside this repository do not meet them as valid.

**Not changed.** The quota still counts stored bytes, since it limits the ledger's growth: counting plain ones would take 30% from every member. A member's history still has one posting per leg of an account that it guards, but its own peer endorsed those.
An installed indexer still gets the return value with each effect.

**Test.** `FaultyShape` generates eight such results from a seed. `FaultyShapeTest` (validator, audit), `FaultyShapeReaderTest` (events, proofs), `FaultyShapeHistoryTest`, `PaymentDecoderTest` and `CustomerSecretsTest`
bound the allocated bytes per byte of the transaction. `FaultyResultsTest` takes them through a cluster, a gateway, events, a report, the replica and the audit. `AdmissionTest.pacesCompressedTransactionsByTheirExpandedSize`.

**Cost.** Two small maps per transaction with own payments in the balance index. An account's unreadable payments are now listed after its readable ones, as one change.
