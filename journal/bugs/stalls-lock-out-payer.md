# Stalls and paused payees locked a payer out

**Found by.** Models, by reading. The tests show it; it was not run on separate processes.

**Symptom.** After a few stalls or pauses, a correct member's cross-bank payments were refused for 20 s at a time.

**Cause.** The bank charged a discarded reservation as soon as one block followed a stall, and an expired turn even after its own pause. One pause of a client counted once for each account.
The SDK had the bank reserve while it asked the payee, so a payee that was paused, newly absent or unwilling left a reservation that was really abandoned.

**Fix.** The bank measures a member's delay in the time for which blocks have flowed, and decides about a discarded debit only once that has passed: a verdict meanwhile clears it.
Lapses within 0.5 s count once. The SDK asks the bank of an account that its member does not guard last. If another endorser is slow, those debits move to their own round, so that they hold up nothing else.

**Cost.** One more round trip for a cross-bank payment, and for the operations of its round that need that bank. On a quiet network, a member that abandons debits is refused a few blocks later.

**Two gaps**, which a tester found on real processes. The bank was still asked for operations that had timed out while it waited. And it did not wait for a payee that was the bank of any other
debit in the round; it now does, unless that payee itself waits. A payment with foreign debits at two banks must reserve at one of them first.

**Pauses of the payer itself.** The bank cannot tell a pause of the payer's own client or orderer from an abandonment, so four of those within a minute still refused the member for up to 20 s.
A refund for a late verdict would let a member hold funds at no cost, by always submitting late. The penalty changed instead: such a member still gets the funds that nobody waits for, as a *preemptible* reservation,
which the next debit that needs them discards at once. A discard is always safe, so the overdraft model is unchanged.

Preemption alone would let a rival make every payer conflict, by submitting a small preempted debit first. So a preempted debit without a verdict, or a valid one, ends its member's reservations at that account until its budget returns.
So does an abandoned debit that still has no verdict, which leaves a member that never submits exactly where it was.

**Cost.** On an account whose funds are all reserved, such a member does not queue, and repeats after a second. A debit that it blocks can wait for the verdicts of other members' pending debits, at most one time to commit.
A repeat after `KEY_BUSY` asks the bank first, since its turn lasts only 0.5 s.

**Test.** `ReservationsTest.debitsThatAStallDelaysAreNotCharged`, `anyNumberOfStallsLocksNoMemberOut`, `turnsThatExpireDuringPausesOfThePeerAreNotCharged` and
`memberThatAbandonsDebitsOnAQuietNetworkIsRefusedToo`; `ReservationOrderTest`. `debitsThatOnlyTheirOwnOrdererDelaysAreNotCharged` and the two tests after it cover the preemption.
