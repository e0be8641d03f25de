# A revoked token or key worked again after a re-enrollment

**Found by** a tester (a model). After a revocation through the identity contract and a new enrollment of the name, the old token
signed with the new holder's key. After two revocations, the first key could be enrolled again.

**Cause.** A token named only its identity, and only the command `identity revoke` revoked tokens, in its own directory. The
contract remembered only the last key.

**Fix.** A token file holds the identity's public key, and a gateway refuses it under any other, in any copy of the directory.
Tokens of `admin` name no key, and follow its rotation without a restart. Older token files get the key when a gateway starts, and
`identity enroll` revokes a name's tokens when it generates a key. An identity's record lists its revoked keys.

**Cost.** Token files gain `public_key`, which release 0.2.0 cannot read. `ClientRecord` gains a field; validation is unchanged.
A name can be enrolled again 100 times. Keys that were replaced under an earlier release are not on that list.

**Tests.** The gateway's `AuthenticatorTest`, and `BadInputTest.revokedKeyStaysRefusedAfterAnotherKey`.
