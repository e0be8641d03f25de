# Another member's text added lines to a rejection

Found by a tester (a model). A receipt's grade had line feeds around `Committed at height 9`. A buyer's `invoke`
and `cancel` printed that as a line of its own.

**Cause.** The rejection quotes the grade, and the escaping of whole messages keeps line feeds.

**Fix.** An outcome's message is escaped as one line.

**Test.** `ForeignOutputTest.rejectionIsOneLine`.
