# A readmission lists replaced keys again

Found by a tester, which is a model. A member rotated its keys, left, and returned with its original bundle. A former auditor read its new amounts, a revoked certificate connected, and the replaced recovery key could sign.

**Cause.** No rotation changes the bundle, and nothing compared it with the history.

**Fix.** `WithdrawnKeys` takes from the history every key that a member has replaced, and the roots of a member that left with revocations. Proposers and signers refuse an update that lists one, also through `replace-keys`.
Refusing every earlier key would have ended the supported return of a member that has rotated nothing.

**Test.** `MemberFilesTest.readmissionCannotListAReplacedEncryptionKeyAgain`, and `outdatedBundleCannotListAReplacedKeyAgain`.
