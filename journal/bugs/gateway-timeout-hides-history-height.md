# A gateway's timeout hid why a report failed

**Found by** a tester, which is a model.

**Symptom.** While the history lagged, the error said only that the network did not answer.

**Cause.** The report got the request's whole timeout after the check of the identity and the wait for a permit, so the gateway's own timer fired first.

**Fix.** Reports and pages of the state get what is left of the timeout.

**Cost.** None. A gateway that gets no CPU for 150 ms at that moment still gives the general error.

**Test.** `BlockingCallsTest`.
