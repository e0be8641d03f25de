# Deleted opening balances stayed in the genesis

Found by a tester (a model). After `opening.jsonl` was deleted and a founder added, the signed genesis gave a
deposit to another founder.

**Cause.** The assembly took its own earlier `initial-state.bin` for a supplied one, whose organization IDs
were outdated.

**Fix.** A marker file is written before a built state. A marked state without its calls is refused, and not
deleted, since the founders may have replaced it.

**Test.** `MemberFilesTest.stateOfDeletedOpeningFileIsRefusedButSuppliedStateIsUsed`.
