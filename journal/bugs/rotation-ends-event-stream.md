# A rotation of the admin key ended its tokens' event streams

**Found by** a tester (a model). The stream ended with `forbidden`, although the same token still committed.

**Cause.** A stream checked access, and read from its peer, with the key of its start.

**Fix.** A stream whose admin key is refused waits up to 10 s for a new one, and continues at its cursor. Passing the current key to each
check would not have sufficed: peers refuse the old key before `config submit` activates the new one.

`wuhollow events` exited for the same reason: the SDK's stream reloaded the key once, too early. It now retries for 10 s.

**Cost.** A stream whose key is not replaced is silent for 10 s, or 20 s through a gateway, before it reports the refusal.

**Tests.** `WebClientsTest.eventStreamFollowsARotatedAdminKey`, `ScriptedNodeReaderTest.streamWaitsForTheActivationOfARotatedAdminKey`.
