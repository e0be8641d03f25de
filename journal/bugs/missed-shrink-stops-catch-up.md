# An orderer that missed a shrink could not skip pruned blocks

Found by a tester (a model). It read that after a shrink from seven `bft` orderers to four, one that had
missed it needs all three others. In a test with one of them down, it never caught up from the orderers.

**Cause.** Skipping took the word of f+1 orderers, with f from the stored configuration.

**Fix.** f+1 orderers of the latest known configuration also suffice. Each count includes only the orderers of
its configuration. The blocks are verified as before.

**Test.** `IntactDiskRestartTest.bareQuorumResumesAfterAMissedShrinkWhoseBlocksArePruned`.
