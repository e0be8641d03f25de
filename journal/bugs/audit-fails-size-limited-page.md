# The history audit failed a page that ended at its size limit

**Found by** a tester, which is a model, with large memos and no fault: `audit --history` said that correct answers of `list_receipts` differed from the state.

**Cause.** [An earlier fix](memos-overflow-page.md) ends a page after 2 MiB. The audit's model of the query ended one only at its `limit`.

**Fix.** The audit also accepts the page up to the row that exceeds 2 MiB, with the next serial as its cursor. It has no model of `bushels`,
so it allows up to 40 bytes for that field in each row. A whole page stays right, since earlier releases gave one.

**Test.** `QueryAnswersTest.acceptsAShortPageOnlyIfItEndsAtTheSizeLimit` at first covered only the new method, and passed with the change of `ReadChecker` reverted.
It now also audits a history with that page, and with one that is a row shorter, and fails with that change reverted. The tester's script showed the bug and its absence.
