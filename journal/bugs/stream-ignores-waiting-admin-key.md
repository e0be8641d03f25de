# An event stream ignored an admin key in `next/keys/`

**Found by** a tester (a model). A gateway ran on a copy of a member's directory, which got the rotated key in `next/keys/` 4 s after
the first refusal. The token's deposit committed, but its open stream ended with `forbidden`.

**Cause.** `Authenticator.awaitRotatedKey` compared only `keys/admin.key`.

**Fix.** It compares the key that the configuration selects, and resumes with an identity of that key, which has no cached refusal.

**Test.** `AuthenticatorTest.refusedAdminResumesWithASelectedKeyThatIsNotActive` of the gateway.
