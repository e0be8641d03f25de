# One member's unsubmitted debits filled the heap of its bank's peer

**Found by** a tester, which is a model, on real processes. Atomic proposals of 256 debits each were endorsed and never submitted. After 15,000, a heap of 512 MiB was full.

**Cause.** The bound of 65,536 counted transactions, and so allowed 16.8 million debits.

**Fix.** The tables are also replaced at one pending debit per 2 KiB of heap, at least 65,536 and at most 262,144.

**Cost.** As at the first bound, a replacement makes the debits in flight conflict with later ones of their accounts, which costs those a retry.

**Test.** `ReservationsTest.tablesAreReplacedOnceTooManyDebitsLackAVerdict`.
