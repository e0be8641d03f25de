# Some usage errors exit with 1 instead of 2

**Found by** a tester (a model). `status xyz`, `token create admin --days 0` and a `query` argument without `=` exit with 1.

**Cause.** Only Picocli's own errors get 2. A command's later checks throw `IllegalArgumentException`, as other failures do.
`invoke` and `cancel`, whose 1 states an outcome, are not affected.

**Fix.** The commands' own checks, and their parsing of hashes, keys, cursors and addresses, throw `UsageException`, which exits with 2.
Mapping every `IllegalArgumentException` to 2 would also have covered bad files and wrong control totals.

**Open.** A value that only another module refuses still exits with 1: a member's name, `--ordering`, `--set`, a report's name, or `chaos --rounds`.

**Cost.** A script that expected 1 for these errors gets the documented 2.

**Tests.** `UsageErrorTest.usageErrorsExitWithTwo` failed before. `valueThatALibraryRefusesExitsWithTwo` is expected to fail.
