# A witness could stop operations with a large reservation

**Found** by a tester, which is a model. A witness endorsed correctly, but signed a reservation of 1.5 MB. The bundle exceeded `max_bundle_bytes`, no deposit committed, and the witness was never replaced.

**Cause.** The SDK checked only the signature of an endorsement, and assumed 600 bytes for each.

**Fix.** `EndorsedSet` accepts a generation only for a debit key of the endorsed subset that the endorser's organization arbitrates. Any other endorsement is an invalid answer, so the SDK replaces the witness.
The remaining generations count when a round is divided into bundles. Collectors use the same class.

**Test.** `FaultyMemberTest.leavesWitnessesThatReserveWhatTheyDoNotArbitrate` in the SDK.

**Cost.** None for a reservation without generations, which is the usual one.
