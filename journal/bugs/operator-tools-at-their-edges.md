# Five faults of the operator's tools

**Found by** testers (models). They saw the first and the last, and read the others.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `rotate-keys --encryption` as root wrote a key that a peer of another user could not read. | Only a replaced file kept its owner. | A new encryption key gets the owner, group and mode of the directory's TLS key. | `FileModesTest.newEncryptionKeyGetsTheOwnerAndModeOfTheTlsKey` |
| A backup from a peer without an old encryption key replaced complete balance runs by incomplete ones. | Any newer run replaced those that it overlapped. | A run stays while its replacement lacks a further key. A restored peer fills the gap from its blocks. | `IndexBackupTest` |
| `member kubernetes` failed after about 55 updates. | Each update holds a whole configuration, and a secret at most 1 MiB. | It compresses `updates.bin` if a secret would not fit. Every reader accepts both forms. | `MemberFilesTest.kubernetesSecretCompressesUpdatesThatDoNotFit` |
| `member join` with an old export replaced a node's newer `updates.bin`. | It compared only the member's own file. | A file that continues the export stays. | `MemberFilesTest.joinWithAnOldExportKeepsTheLaterUpdatesOfANode` |
| After `limits max_range_rows=1`, `identity list` failed. | The limit of transactions also bounded queries. | A query has at least the default. | `LimitCheckTest.queryListsItsDefaultPageUnderTheLowestRangeLimit` |

**Rejected.** Giving every new private file its directory's owner: root would hand a key to whoever owns an output directory.

**Cost.** Release 0.4.0 cannot read a compressed `updates.bin`, which exists only where its export failed.
