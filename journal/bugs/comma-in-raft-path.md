# A comma in its path stopped a `raft` orderer

A tester (a model) started one below `Birch, Inc`, and it reported damage.

**Cause.** Ratis splits its storage setting at commas, and expands variables in it.

**Fix.** The properties return the path itself. It costs nothing.

**Test.** `RaftConformanceTest.startsBelowADirectoryWithAComma`.
