# Covered payments locked their payer out

**Found by.** A tester, which is a model.

**Symptom.** Of 30 concurrent cross-bank payments from an account that covered exactly all of them, 18 to 21 timed out: the member had
"abandoned too many reservations".

**Cause.** The SDK asked both banks at once, and dropped the attempt if either was busy. The stale reservations exhausted the payer's
account, so the next attempts abandoned theirs at the correspondent account, which counts against a member.

**Fix.** After a refusal, the SDK first asks the member that refused, and the other banks only once that has endorsed. A guard's repeat replaces its
own earlier reservation at once, by a discard.

A message that releases one reservation was not built: its client could still submit the transaction, and overdraw the account. Ordering a cancellation
is safe, but discloses the salt, so the repeat would have to wait for its verdict.

**Cost.** One more round trip for a repeated cross-bank payment, and for the debits that share its round.

**Test.** `ReservationOrderTest.reservesAgainOnlyAfterTheBusyOrganizationHasEndorsed`, `ReservationsTest.repeatOfAnOperationReplacesItsOwnReservationAtOnce`.
