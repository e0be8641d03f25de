# A receipt had two pending corrections

**Found by** a tester, which is a model. A marked receipt was transferred, got a second request, and came back. Its holder approved the first request, and the replacement
had no mark, although the warehouse had not withdrawn the second.

**Cause.** A request's key has the holder, and the mark has only its name. `request_correction` looked under the present holder only, and `approve_correction` ignored the mark.

**First fix, undone.** A request looked for the marked one under every member, and was rejected until the warehouse had cancelled that. The cancellation rewrites a record that the earlier holder
guards, so a review (a model) found that the receipt could be neither corrected nor unmarked while that holder's peers were down.

**Fix.** In grain version 5 the receipt stores the holder of the latest request, after its last field, where earlier decoders ignore it. Only the request that the name and this holder
identify can be approved. A request after a transfer thus supersedes the earlier one without touching it. The holder stays when the mark is removed: otherwise the superseded request would
pass for one from before version 4, which has no mark, and come back. A mark of version 4 belongs to the present holder's pending request of that name, if there is one.

**Rejected.** A record of withdrawals that only the warehouse guards needs a new key type and one more read, and tells no more.

**Cost.** A byte or two in a receipt that has had a request. A superseded request keeps the status `requested`, since only its holder can endorse a change; the report `corrections` adds `superseded`.

**Test.** `CorrectionOperationsTest`: `requestSupersedesThatToAnEarlierHolderWithoutItsEndorsement`, `supersededRequestDoesNotReturnAfterTheMarkIsRemoved`, `onlyTheMarkedCorrectionCanBeApproved`, and those for earlier versions.
