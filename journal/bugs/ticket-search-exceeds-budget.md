# After the upgrade from 0.1.0, an unused ticket could not be issued

**Found** by a tester (a model), on real processes, among 12,395 tickets such as `20261111-143400`.

**Cause.** The search for other spellings allowed zeros anywhere, so it entered the branches of all dates with the same other digits,
and its seeks exceeded the read budget.

**Fix.** It enters a branch only while that is a prefix of the ticket's canonical form. The same tester saw that a ticket of 0.2.0 such as
`.1.0` was not found as `1`. Its forms are now looked up for tickets that start with a digit too, at up to 30 more look-ups per issue.

**Tests.** `TicketsTest.searchAmongDenseTicketsNeedsFewSeeks`, `WarehouseOperationsTest.ticketOfVersionTwoWithALeadingSeparatorStaysUsed`.
