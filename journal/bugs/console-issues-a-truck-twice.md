# The ticket grid issued a truck twice, and lost another

**Found by** a tester, which is a model, in a browser.

- After a reload during an outage, rows that had been sent looked like drafts. With a corrected ticket and new serials, one truck got two receipts.
- Two tabs loaded the same empty row, and each typed a truck into it. Issuing the first deleted the second.

**Cause.** The grid relied on the contract, which accepts a ticket once. That protects only a row that stays unchanged, and nothing recorded that
a row was sent. Each tab also took a stored row for its own.

**Fix.** A row is stored with an `Idempotency-Key` before it is sent, and is locked until that key is rejected or cancelled. Tabs share a row with
measurements, and compare it with the storage before each change. A tab that edits a loaded row without measurements moves it to a new key.
The entries keep their format, with further fields. Release 0.4.0 did not mark what it sent, so a row is also locked once a check finds it on the ledger.

**Rejected.** A copy of each row for each tab loses nothing, but the copy of an issued truck can be changed and issued again. Showing one list in all tabs
makes a second tab overwrite the row in which the first is typing.

**Cost.** One reference for each typed ticket, and a look-up every 2 s for each unsettled row. An uploaded file has no keys, since the console never changes its rows.

**Test.** `staff/tickets.test.ts`.
