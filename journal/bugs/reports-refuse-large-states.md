# Reports that were refused, or never completed

**Found** by testers (models), by reading, and while the other reports were checked for the same mistakes.

| Symptom and cause | Fix | Test |
|---|---|---|
| Below the index, totals and cursors built a temporary index of at most 20,000 titles. | One pass over the keys, which continues across requests. For a cursor it keeps only the next page's candidates, so each page costs a pass. | `UnindexedHeightTest`, `PageSourceTest.cursorContinuesAtAPeerWhoseIndexIsLater` |
| Any bank could open 10,001 accounts for a member, whose `accounts` was one page. | Pages of 10,000 | `ReportsTest.accountsAtARivalBankDoNotFailTheReport`, `PageSourceTest.listedEntriesContinueAcrossPagesAndPrefixes` |
| A receipt with a malformed key or value failed other members' `offers`, `holdings` and `search`. | They skip it, as does `successors`. | `CollusionTest.malformedTitlesOfAnotherIssuerFailNoReport` |
| The SDK ended every attempt after 10 s. | A timeout doubles that peer's next attempt. Doubling for all peers would let two hung ones use up a call's 30 s. | `ScriptedNodeReaderTest.answerThatNeedsOverTenSecondsGetsALongerAttempt` |

The other reports are paged, or bounded by records of the member that they are about, with two exceptions. Earlier holders can give a receipt a
`provenance` of over 10,000 records, which must then be read by parent. A warehouse of contract version 1 might make the `search` for one
text exceed 2,000 seeks; `get_lot` at the others still works. Neither was reproduced.

A tester's find, that `holding_totals` at a height never ended over receipts with long notes, passes now that such a request ends after a second.
