# Some usage errors exit with 1 instead of 2

**Found by** a tester (a model). `status xyz`, `token create admin --days 0` and a `query` argument without `=` exit with 1.

**Cause.** Only Picocli's own errors get 2. A command's later checks throw `IllegalArgumentException`, as other failures do.
`invoke` and `cancel`, whose 1 states an outcome, are not affected.

**Open.** A fix needs an exception type for usage errors at each such check, in all commands. None was attempted.

**Test.** `UsageErrorTest` is expected to fail.
