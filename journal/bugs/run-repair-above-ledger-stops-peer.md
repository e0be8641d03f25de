# The repair of a reference run stopped the peer at every start

**Found by.** A tester, which is a model.

**Symptom.** An empty peer copied its sibling's run, and was killed before it had replayed the blocks. After a bit of the run flipped,
each start exited with "index 32 is outside [1, 31]".

**Cause.** The [repair](damaged-reference-run-is-deleted.md) asks for the run's whole span, whereas earlier gaps ended within the ledger.
`OrganizationReferences.findBlock` checked only the lower bound.

**Fix.** It returns no block above the ledger's height. The repair then asks the organization's other peers, or waits for the blocks.

**Cost.** None.

**Test.** `RunAboveLedgerTest`.
