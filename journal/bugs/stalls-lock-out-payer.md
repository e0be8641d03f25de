# Stalls and paused payees locked a payer out

**Found by.** Models, by reading. The tests show it; it was not run on separate processes.

**Symptom.** After a few stalls or pauses, a correct member's cross-bank payments were refused for 20 s at a time.

**Cause.** The bank charged a discarded reservation as soon as one block followed a stall, and an expired turn even after its own pause. One pause of a client counted once for each account.
The SDK had the bank reserve while it asked the payee, so a payee that was paused, newly absent or unwilling left a reservation that was really abandoned.

**Fix.** The bank measures a member's delay in the time for which blocks have flowed, and decides about a discarded debit only once that has passed: a verdict meanwhile clears it.
Lapses within 0.5 s count once. The SDK asks the bank of an account that its member does not guard last. If another endorser is slow, those debits move to their own round, so that they hold up nothing else.

**Cost.** One more round trip for a cross-bank payment, and for the operations of its round that need that bank. On a quiet network, a member that abandons debits is refused a few blocks later.

**Left.** The bank cannot tell a pause of the payer's own client or orderer from an abandonment. Four of those within a minute still refuse the member for up to 20 s
(`debitsThatOnlyTheirOwnOrdererDelaysAreNotCharged`, expected to fail). A refund for a late verdict would let a member hold funds at no cost, by always submitting late.
A repeat after `KEY_BUSY` asks the bank first, since its turn lasts only 0.5 s.

**Test.** `ReservationsTest.debitsThatAStallDelaysAreNotCharged`, `anyNumberOfStallsLocksNoMemberOut`, `turnsThatExpireDuringPausesOfThePeerAreNotCharged` and
`memberThatAbandonsDebitsOnAQuietNetworkIsRefusedToo`; `ReservationOrderTest`.
