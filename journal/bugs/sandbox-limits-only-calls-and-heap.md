# A sandboxed contract could use unlimited native memory and CPU time, and can see files (partly open)

**Found by** a model, by reading. A confined `Arena` of 1 GiB then succeeded in a test.

**Cause.** The limits were the JVM's own, and the watchdog ran only during calls.

**Fix.** The launcher sets `RLIMIT_AS` to 1 GiB, and limits the open files. `RLIMIT_DATA` would miss shared and read-only mappings. The watchdog accounts for the process's CPU time every second,
and ends one that is 30 s above a tenth of a core plus twice the time of its calls. The margin is for the compilers, which run after the calls. `SIGSTOP` between calls would be exact, but a stopped child outlives a killed peer.

**Open.** Landlock does not cover `stat`, and a refused `open` tells `EACCES` from `ENOENT`. So a contract sees whether a path exists, and its size and times, but no content or listing. On paper:

| Option | Why not |
|---|---|
| A mount namespace | Needs user namespaces, which the shipped unit and usual containers forbid. |
| A second filter that denies all paths once the JVM runs | The JDK opens time zones, security properties and native libraries lazily, and reopens the JAR for a resource. Correct contracts would break. |
| A supervisor that answers each such call | It would resolve paths for the child, with the peer's access to the keys. |

**Tests.** `ContractSandboxTest.contractGetsOnlyLittleMemoryOutsideItsHeap`, `WatchdogTest`. `contractCannotSeeWhetherAFileExists` is expected to fail.
