# The audit failed a ledger for a function that the members had approved

**Cause.** Each invariant lists the functions that may have an effect, and refuses it for all others. A function that an
approved JAR adds thus got the rules of one that moves nothing: "it moves cash".

**Fix.** The audit lists the operations that it models. Any other gets one warning that it is not checked, and one for
each call that does not conserve cash or quantity. Its changes still count in the shortfalls.

**Rejected.**

| Option | Why |
|---|---|
| Check nothing once `code_hash` is set | Earlier releases' grain code runs from JARs too, and one added function would end the checks of all others |
| Fail an added function that creates cash | Interest or a fee does so legitimately, and a failed audit never writes a checkpoint again |

**Not changed.** A JAR that changes what a known function does still fails. The audit runs no contract, so it cannot
tell that from a result that colluding guards forged.

**A later attempt** made every violation under a JAR a warning. The expected failure passed, and so did a forged deposit under a JAR with the bundled code (`failsAForgedResultUnderAJarAndNamesBothCauses`).
The two ledgers differ only in the JAR's hash, and members build such JARs themselves, so no list of known hashes helps. A missed forgery is worse than a false failure, so that was undone. The failure now names both causes.
Only running the JAR on the transaction's state can tell them apart. That was not built: the audit would need the JAR, the sandbox and the endorser's handling of secrets, from which it is meant to be independent.

**Tests.** `GrainJarAuditTest`, which failed before the fix. `GrainVersionsTest` keeps a new bundled function from going unchecked.
`passesAKnownFunctionThatAnApprovedJarChanges` is expected to fail.
