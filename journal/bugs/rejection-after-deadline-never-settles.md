# A rejection after a deadline never settled

**Found by** a tester (a model), in the fix of [false rejections](false-rejection.md).

**Symptom.** A contract called `requireBlockTime(0, deadline)`, and then rejected a late call. Release 0.2.0 answered 422 with
the contract's message. Now ten records were ordered, and the answer was an unsettled 503.

**Cause.** The record took the function's time bounds as conditions, although they excluded the time of the call.

**Fix.** If the timestamp is before or after the bounds, the record is valid on that side of them. Dropping the bounds
would have let a caller's wrong clock settle a false rejection.

**Cost.** None. Validation is unchanged.

**Test.** `RejectionRecordTest.rejectionOutsideItsBoundsHoldsOnTheSideOfItsTimestamp`.
