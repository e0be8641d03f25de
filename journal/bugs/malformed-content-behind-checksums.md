# Malformed duplicate-index tables and audit checkpoints

Found by a developer (a model), with new fuzz tests. Each needs wrong content behind a correct checksum, so
none was seen on real processes.

| Input | How it showed | Fix | Test |
|---|---|---|---|
| A saved table of the duplicate index | A search threw an index error, or never ended if no slot was free. | A start checks the slots, and rebuilds a malformed table from the blocks. | `DuplicateIndexFuzzTest` |
| An audit checkpoint | "Protocol message had invalid UTF-8", without a path or a remedy. An empty shortfall threw `NumberFormatException`. By reading, a record's length was also allocated unchecked. | Every I/O error names the checkpoint, and a record gets at most the bytes that the file has. | `AuditInputFuzzTest` |

**Cost.** One pass over each table in memory at a start; not timed. Well-formed but wrong content is still accepted.

These found nothing:

| Input | Test |
|---|---|
| The gateway's request lines and headers, over HTTP/1.1 | `GatewayScenarioTest` |
| Block summaries and blocks on a connection | `BlockDownloadFuzzTest` |
| A compaction of mutated tables | `SortedRunStateStoreTest` |
| The chunk of an incremental snapshot | `IncrementalSnapshotTest` |
| An unknown rules version at an orderer: submitted, decided or fetched | `UnknownRulesVersionTest` |
