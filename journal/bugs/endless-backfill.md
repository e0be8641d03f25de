# Backfill and repair never ended

**Found by.** A tester, which is a model.

**Symptom.** Peers of one organization waited for each other, or asked only peers without the blocks, while
other members held every block.

**Cause.** A fetched block always needed the word of a peer of the own organization. The list of sources was
fixed, and one failing step blocked all later ones.

**Fix.** An own peer that answers still has a veto. If none does, over a third of the organizations, and at
least two, suffice. All peers are asked if the usual ones fail. A repair fetches only the damaged blocks, and
the steps run independently. A peer with a reference gap is no snapshot source for its organization.

**Attempts.** Verifying flags against the next commit hash would need no trust, but that hash covers values
after deltas, which need the state.

**Cost.** While no own peer holds a block, over a third of the members together could falsify its stored
flags, though not its content. With two organizations the rule is unchanged.

**Test.** `HistoryRecoveryTest.repairAndBackfillOfOneOrganizationDoNotWaitForEachOther` and
`backfillFindsThePeersThatKeepTheOldestBlocksOnline`.
