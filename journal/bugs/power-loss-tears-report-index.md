# A power loss tore report index files

**Symptom.** After a power loss under load, 55 of 56 peers warned that they discard `report-index/N-unchanged-heights`.

**Cause.** The file was renamed into place without an fsync, since an index can be rebuilt. This one cannot: it records what a
snapshot showed at the time. The runs and manifests of the report indexes were written the same way.

**Fix.** `ChecksummedFile` syncs every file before its rename. The directory is not synced, since the previous file is valid too.

**Cost.** One fsync for each index file, outside the commit path. Not measured.

**Test.** `ChecksummedFileTest.powerLossAfterTheRenameLeavesTheWholeFile`. The run on 56 peers was not repeated.
