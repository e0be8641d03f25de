# An archive that cannot be written keeps a peer unready

Found by testers, which are models. With `data/archive` as a dangling link, a killed peer stayed `recovering`, and one that had to rebuild its state exited. The status and `doctor` gave only the path.

**Cause.** One step archived, then backfilled, then fetched the initial state, so a failure of the first ended all three. The rebuild archived inside its loop likewise.

**Fix.** The blocks that an index needs and the initial state are steps of their own, and the rebuild goes on without the archive. The optional backfill still waits for the archive,
since it would fill the main disk. A disk error in `/status` and `doctor` has its remedy, and a dangling link is named as one.

**Test.** `FailingArchiveTest`.
