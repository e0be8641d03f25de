# The counts of `pending_actions` were too low, or failed the report

**Found by** a tester, which is a model: after 16,000 ended disputes or enforced loans, a count missed later ones, and the console then hid their section.
A developer (a model) found the second symptom by reading: a seller's 1,100 offers with memos of 16 KiB made the buyer's whole report fail, since a scan holds at most 16 MiB.

**Cause.** A count read its records into a list of bounded length. An indexer sees one record, and neither a dispute nor the terms of an enforced loan are rewritten at their end.

**Fix.** `BoundedCount` visits the records without holding them, and knows whether it has seen all. The answer names every other kind in `lower_bounds`, and the console shows such a count as `N+`.
Disputes are the one kind that every member shares, so if their records are too many, they are counted from the open loans instead.

| Not chosen | Why |
|---|---|
| No bound | One member's disputes would slow every member's report, which the console asks for every 10 s. |
| New index terms, by the end of the dispute period or by the bank's status record | Every peer would rebuild its history at the upgrade, and a bank with over 16,000 open and enforced loans each would still need the bound. |

**Cost.** A party to over 16,000 enforced loans gets only a lower bound of its overdue ones. The 16,000 are now for a kind, not for each of its ranges. After 16,000 disputes, a report reads up to 16,000 loans more.

**Test.** `PendingActionsTest`: `countIncludesADisputeAfterManyEndedOnes`, `countAfterManyEnforcedLoansIsMarkedAsALowerBound`, `offersWithLongMemosDoNotFailTheBuyersReport`. `console-answers.test.ts`: "a count that is a lower bound keeps its section".
