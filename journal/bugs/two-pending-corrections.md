# A receipt had two pending corrections

**Found by** a tester, which is a model. A marked receipt was transferred, got a second request, and came back. Its holder approved the first request, and the replacement
had no mark, although the warehouse had not withdrawn the second.

**Cause.** A request's key has the holder, and the mark has only its name. `request_correction` looked under the present holder only, and `approve_correction` ignored the mark.

**Fix.** In grain version 5, a request looks for the marked one under every member, and so does a cancellation before it removes the mark. An approval is rejected if the mark
names another request, which covers the records of version 4. The check at the approval alone would still let the cancellation of the second request hide the first.

**Cost.** A request or cancellation for a marked receipt looks up one key for each member. After a transfer, the warehouse must cancel the first request, which needs the earlier holder's peer
unless that member has left.

**Test.** `CorrectionOperationsTest`: `requestToAFormerHolderMustBeCancelledBeforeAnother`, `onlyTheMarkedCorrectionCanBeApproved`, `cancellationKeepsTheMarkOfAnotherHoldersRequestOfThatName`.
