# Another gateway said that a new approval request did not exist

**Found** by a tester, which is a model, once in 215 requests.

**Cause.** The query went to a peer that was a moment behind, and the 428 names no height to wait for.

**Fix.** Before the SDK reports a rejected query of the identity contract, it asks all own peers for their heights and repeats it, as it did for an unknown identity. A wrong ID costs two more round trips.

**Test.** `LaggingPeerTest`.
