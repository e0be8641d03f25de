# A rotation of the admin key ended its tokens' event streams

**Found by** a tester (a model). The stream ended with `forbidden`, although the same token still committed.

**Cause.** A stream checked access, and read from its peer, with the key of its start.

**Fix.** A stream whose admin key is refused waits up to 10 s for a new one, and continues at its cursor. Passing the current key to each
check would not have sufficed: peers refuse the old key before `config submit` activates the new one.

**Cost.** A stream whose key is not replaced is silent for those 10 s before it reports the refusal.

**Test.** `WebClientsTest.eventStreamFollowsARotatedAdminKey`.
