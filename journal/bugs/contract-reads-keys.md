# A contract's JAR ran with access to the member's keys

**Found** in the manual's own warning; a tester (a model) showed that `contract inspect` and `config propose contract`
ran a rival's constructor with the admin key readable. An installed contract could likewise read its peer's keys and
change its data.

**Cause.** The descriptor is code, and the child JVM was an ordinary process of the same user.

**Fix.** Every child starts in `SandboxLauncher`, which applies a Landlock ruleset for reads and a seccomp list of
allowed system calls, and then executes the contract's JVM. Neither needs privileges. If the kernel refuses, no code runs.

| Not chosen | Why |
|---|---|
| A descriptor file in the JAR | It breaks every existing JAR, and does not protect a peer. |
| User namespaces | The shipped systemd unit forbids them. |
| Restricting the running JVM | Restrictions apply to one thread, and a contract can run code on the finalizer's. |
| Landlock alone | It does not cover `chmod`, and its first version not sockets, signals or truncation. |

**What failed.** Without `waitid`, the child took the peer for dead and exited. Without `pipe2`, a refused
`ProcessBuilder.start` left the child's standard input closed.

**Cost.** Installed contracts need Linux 5.13 with Landlock. A child's start runs two JVMs in turn. The AArch64
numbers are from the kernel's headers, and were not run. Native memory, and CPU time between calls, were [limited later](sandbox-limits-only-calls-and-heap.md).

**Test.** `ContractSandboxTest`.

**Open: a contract sees whether a file exists.** Landlock does not cover `stat`, and `open` reports a missing file before Landlock refuses it, so refusing `stat` would not be enough (`errorOfAReadDoesNotShowWhetherAFileExists`).
No fix was built. A second filter after the JVM's start would have to refuse every `open`, but the JDK loads its libraries and data lazily, and a contract may read its JAR.
What remains is a supervisor that answers each such call through `SECCOMP_RET_USER_NOTIF`, which must be allowed to read the child's memory.
