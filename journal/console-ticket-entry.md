# Entering scale tickets in the console

**Problem.** Each ticket started from a blank form, 15 tab stops from the page's top, and a file could be imported only with the command.

## Who checks a row

| Option | Verdict |
|---|---|
| Parse CSV and compute net weights in JavaScript | A second copy of the notation rules and of the shrink formula. Rejected. |
| A preview for each row | One request a row, and it finds neither a ticket that is twice in the grid nor one that is on the ledger with equal values. |
| The gateway runs the whole import | A long request whose progress a lost connection hides, and a second path that must honor a token's revocation before ordering. |
| The gateway returns the import's plan, and the console submits it through `/v1/batch` | Chosen. The route only reads. |

The grid writes its rows as CSV and sends them the same way, so the grid and the upload share the review, the totals and the retry.
The price is that the gateway now depends on the CSV module, and through it on grain.

## No idempotency keys

A form stores a key before it sends. Rows need none: the contract accepts a ticket and a serial once, so the ledger is the record of
progress, as for the command. A key would also make a recorded rejection block the corrected row. After any failure the console asks for the plan again, and a row
that is `present` counts as issued. The browser test drops the request, then the answer together with the second plan.

## The next serial

`list_receipts` is ascending only. A binary search over 10^11 serials takes 37 round trips; 32 probes in one batch take at most 8.
The serial after this browser's last one is preferred while it is free, since sites can have their own ranges. Two clerks can still get the
same serial. The check then names the ticket that has it, and "Renumber serials" resolves that.

## Drafts

Grid rows are in local storage, one entry each, because one list would be overwritten by a second tab. A form's draft is in session storage and is deleted when its submission is
stored: a draft that outlived a submitted deposit would invite a second one.

## What the tests found

The test of a deal of 100 receipts found that the report index skipped atomic transactions, so the buyer's holdings were empty.
The tests of the API had missed it, since the index is built from a scan at the first report, which came after their deal.

## Measurements

A plan took 15 to 24 ms for one row, and 0.73, 0.53 and 0.31 s for 2,000 new rows (curl, three consecutive runs, four peers on one shared machine with a load of 19 on 32 cores).
Of 65 variants of a three-row file, as spreadsheets and people write it, 30 gave the same lots, one gave them from numbers written as `12.0`, and 34 were refused with the row and the cause. None was misread.
