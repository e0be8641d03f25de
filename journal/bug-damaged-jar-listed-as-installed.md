# `contract list` called a damaged JAR installed

**Found** by a tester (a model), by reading. The command compared only file names.

**Fix.** It verifies each approved JAR as the peer does, and shows `damaged`.

**Test.** `InstalledContractTest`.
