# A truncated rejection could quote a false amount

**Found by** two testers (models): near the size limit, a recorded message ended in "argument serial is".

**Cause.** The endorser cut a message at 1,024 chars or fewer, and a contract's process at 2,000, both without a marker. `125,000.50` could become `125`.

**Fix.** Both use `RejectionMessages`, which appends "..." and drops a number or half a surrogate pair at the cut. Stored records are unchanged.
The SDK's own limit, 2,500 chars, is above both, and already had a marker.

**Cost.** Three chars of a truncated message, and its last number even if that was whole.

**Tests.** `truncatedMessageHasAMarkerAndNoPartOfANumber` in `RejectionRecordTest`, and with a real contract process in `ContractProcessTest`.
Both failed before. It was not rerun on a cluster.
