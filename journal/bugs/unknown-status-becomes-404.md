# An acknowledged transaction was 404

**Found by** two testers (models).

**Symptom.** `GET /v1/transactions/ID` said that no block holds a committed transaction, while one peer lacked its
block.

**Cause.** The SDK took the first peer's `UNKNOWN`, and the gateway, `findTransaction` and the proof export read it as
"absent". The peer did not say whether it had searched all blocks.

**Fix.** The status says whether the search was complete. The SDK asks all own peers after an `UNKNOWN`. Without a
complete search the answer is `UNAVAILABLE`. A block above one peer's height is also looked for at the others. So is the block of a reference's
holder, whose return value was empty if the first peer lacked it. Only an own peer can show that a contract is unknown.

**Cost.** A look-up of an absent transaction asks every own peer, and waits 2 s for a silent one. It is 503 as long as
no own peer has all blocks.

**Tests.** `LaggingPeerTest`, `ScriptedNodeReaderTest`, `TransactionStatusTest`.
