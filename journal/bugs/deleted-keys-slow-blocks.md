# One member could slow every block with deleted keys

**Found** by the project's own [measurements](../read-budget.md), and wrongly filed as a matter of speed.

**Cause.** The identity contract takes one endorsement, so a member's own peer can endorse deletions of absent keys. The store keeps them
until its runs have half as many rows as its base, and a range passes over them outside the read budget.

Measured in one process with the disk store, 6 million keys, on a shared machine. One member's block with one range, four times each:

| Deleted keys | 0 | 500,000 | 1,000,000 | 2,000,000 |
|---|---|---|---|---|
| ms | 30, 8, 4, 4 | 56, 44, 52, 32 | 56, 71, 35, 65 | 70, 70, 67, 61 |

With 40 million keys, up to 20 million can accumulate. By extrapolation that is 0.7 s for each block, where the peak allows 0.17 s.

**Fix.** From rules version 3, a deletion in the identity contract, which never deletes, is `KEY_UNWRITABLE`. It costs nothing.
Three colluding members can still do this in the grain contract, and one in an installed contract whose policy it meets alone.

**Considered for that rest, on paper.** The store could remember the intervals in which its immutable runs have no live row. Each flush would discard them, and members who rewrite one key in a few hundred
would split them again. A merge into the base whenever scans pass many deleted keys would let those members cause unbounded disk writes. Neither was built.

**Test.** `ValidityRulesTest.identityRecordsCannotBeDeletedFromRulesVersion3`, which also compares the audit's flags.
`SortedRunStateStoreTest.repeatedScanDoesNotPassOverDeletedKeys` shows the rest, and is expected to fail.
