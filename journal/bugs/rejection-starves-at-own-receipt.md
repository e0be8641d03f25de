# A holder's rejection starved at its own receipt

**Found by** a tester (a model), in the fix of [starved rejections](rejection-starves-at-foreign-key.md).

**Symptom.** A trader loaded out one receipt from four workers. Of its 30 calls for more than the receipt held, 5 ended as
unsettled conflicts after ten ordered attempts. Valid calls took one attempt, and release 0.2.0 settled all 30.

**Cause.** The warehouse gave another member's rejection a turn only at keys that take deltas. Without a turn, the record
loses to every update in its block, also a later one.

**Fix.** A rejection also gets a turn at each key that its organization guards. A guard can block that key's changes anyway.
All 30 calls then settled within three attempts.

**[Fixed later](rejection-starves-at-rival-record.md).** A member that does not guard the receipt gets no turn: 3 to 9 of its 30 calls ended as conflicts. A turn would let any
member delay a rival's receipt with rejected calls, so we did not try it. The caller can repeat or cancel its reference.

**Wrong guess.** Deltas resume halfway through a reader's turn, so we expected them to invalidate every record with a block
timeout of 250 ms. All 20 such rejections settled within three attempts.

**Cost.** One more read of each key of a contended record at another member's peer. Validation is unchanged.

**Tests.** `RejectionRecordTest.arbiterGivesATurnToTheRejectionOfAKeysGuard`.
