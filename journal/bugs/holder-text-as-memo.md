# A holder's text was given as the warehouse's memo

**Found by** two testers (models). Under release 0.1.0 a holder replaced "aflatoxin 80 ppb" by "tested clean". After the
upgrade, queries and a proof gave that text as `memo`, which the manual says is the warehouse's.

**Cause.** Version 2 took every text of version 1 for the warehouse's, and moved it to the memo's key.

**Fix.** A text is `memo` only if the transaction that wrote the lot wrote it, which the keys' versions show. Version 3
records that in a flag when it moves the text. Any other is `legacy_memo`, also if version 2 has moved it already.

Returning the original instead was rejected: it is only in an old block, so a query would depend on a peer's archive.
`receipt_history` has it. The initial state has one version, so a text that its founders signed counts as the warehouse's.

**Cost.** A true memo of version 1 is also `legacy_memo` if its receipt changed before version 3. Showing a memo reads the lot.

The audit's model of `get_receipt` at first looked for the lot only under the ticket as given, and so expected `legacy_memo`
for a new receipt with the ticket `t-02`. A tester (a model) found that by reading.

**Tests.** `ReceiptMemosTest`, `QueryAnswersTest`.
