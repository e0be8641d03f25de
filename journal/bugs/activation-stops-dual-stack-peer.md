# The activation takes a paused node with two addresses for a stopped one

Found by a tester, which is a model. The activation was accepted without naming that peer, which then exited.

**Cause.** gRPC tries each address of a host, and reports only the last failure. A refusal at the unused address counted as a closed port.

**Fix.** After a refusal, the probe connects to every address. A node is stopped only if all refuse.

**Test.** `NodeReleaseTest`.
