# A lagging peer could endorse the approval of a replaced request

**Found by** a model, by reading.

**Cause.** A repeat with another digest or amount replaces a request. No validator sees that, and a client that reached only a lagging peer read and approved the earlier request.

**Fix.** The SDK asks all own peers for their heights before it reads a request, so that read and the approval go to a peer that has the replacement.

An [authority key](../authority-keys.md) would be exact. But any clerk could then invalidate all of its member's transactions in every block, by replacing a request in a loop.
A replacement under the request's own reference would show other members which operations need approval.

**Remains.** An approval that is concurrent with the replacement, or made while only lagging peers answer, applies the earlier request: the same function and arguments, within that request's amount and digest.

**Cost.** One round trip for each read of a request, and 1.5 s while an own peer is silent.

**Test.** `LaggingPeerTest.readsAnApprovalRequestAtTheHighestOwnPeersHeight`.
