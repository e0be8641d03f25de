# The audit passed a truncated archive

Found by a tester (a model). With the newest archived segment cut in half, the audit only warned, and with a
summary not even that. It also passed a backup without its blocks.

**Cause.** Each directory was a log of its own, whose end was wherever its last file ended.

**Fix.** A log that another follows must reach it, without a torn record. Gaps in older summaries fail too. A
backup must reach the heights in its marker and its snapshot. Every peer's initial state is compared with the
verified one.

**Cost.** An audit from the genesis reads each peer's initial state.

**Test.** `StoredCopiesTest`.
