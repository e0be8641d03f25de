# A payee's outage blocked the payer's other payments

**Found by.** A tester, which is a model.

**Symptom.** While one payee's only peer was down, the payer's cross-bank payments to other members were refused for 20 s at a time.

**Cause.** The SDK had the banks reserve each payment although it knew that a required member was unreachable. The banks charged the abandoned reservations to the payer.

**Fix.** An attempt with a debit waits for an unreachable required member before it asks any bank. A [later fix](stalls-lock-out-payer.md) covers a client's first attempt in an outage.

**Cost.** None.

**Test.** `ReservationOrderTest.reservesNothingWhileThePayeeIsUnreachable`.
