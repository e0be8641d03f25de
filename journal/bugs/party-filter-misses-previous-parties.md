# A party filter missed the end of an offer

**Found by** a tester, which is a model.

**Symptom.** The buyer's stream had no event when the seller cancelled or replaced an offer. Separately, one member could put any identity transaction in another's customer stream.

**Cause.** Blocks hold only a record's new value. The event `customer` was trusted from the identity contract, whose results one member writes alone.

**Fix.** `PartyFinder` also matches the replaced record. It takes that from a cache of the records that the reader has just seen, or from the new call `FindReplacedValues` of a peer's history,
which needs only the height of the replaced version. An unknown record matches every party. The identity contract's events are ignored.

**A wrong first version.** It accepted "unknown" once any two peers had answered. A tester showed that a stream then hung while one of two peers was down, and that with four peers
the two without a history added unrelated events. Only a default peer's "unknown" counts now, and only when no peer is building its history and any failed default peer has had 10 s.
It also gave a confined identity any key's stored value. That now gets only a value that the named transaction replaced, and so waits for the history to reach it.

**Rejected.** Events from grain for each former party: they cost every transaction bytes, and cover neither stored blocks nor installed contracts. Reading the replaced version's block: a whole block for each record.

**Cost.** One call to a peer for each 128 KiB of blocks that a party filter reads, with a look-up for each replaced record, and up to 64 MiB of heap. Such a stream waits while the history is built,
or lags by more than the cache holds. Not measured at peak load. Grain's writes without a read are not looked up, since each would wait for the history.

**Tests.** `EventFeedTest.filtersSelectTheEndOfAnOffer`, `ScriptedFormatterTest`, `ReplacedValueReaderTest`.
