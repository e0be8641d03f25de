# A wrong option value exited with 1

Found by a tester (a model): `--ordering paxos`, `member init 1st` and others exited with 1, although the manual gives 2 for usage errors.

**Cause.** Only the commands' own checks threw `UsageException`. The libraries throw `IllegalArgumentException` or `ConfigurationException`.

**Fix.** `UsageException.callWithArguments` encloses each library call that checks values from the command line. Mapping those two exceptions
to 2 everywhere would be wrong, since they also report a bad CSV file or `node.yaml`. A value that only a peer or a file's content shows to be
wrong, such as an unknown report, still gives 1. A second tester's list added `--as`, node names, `--limit`, `--cursor`, an empty reference, and
`events --count -1`, which had exited with 0.

**Test.** `UsageErrorTest.valueThatALibraryRefusesExitsWithTwo`. `ClusterInitCommandTest`, `WebClientsTest` and `BadInputTest` had expected 1 in five cases.
