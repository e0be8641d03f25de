# After one flipped bit in its AOT cache, a node exited at every start

**Found by** a tester (a model), on real processes.

**Cause.** The launcher relied on `VerifySharedSpaces`. The JVM verifies the archived heap only after it has committed to the
cache's classes, and then exits.

**Fix.** The node writes the file's SHA-256 beside it. The launcher verifies that, and deletes a cache that fails.

**Cost.** A start hashes 80 MB with `sha256sum`, in place of the JVM's CRC.

**Test.** `WarmUpTest.nodeReplacesADamagedOrStaleAotCache`.
