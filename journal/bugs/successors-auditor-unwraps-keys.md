# A successor's auditor could unwrap the keys that were left for it

**Found by** a tester, which is a model. With the wrapped file, such an auditor read the other member's amounts until that member rotated.

**Cause.** `wrap-keys --for ORG` encrypted for ORG's newest encryption key, which ORG also gives to its auditors. The configuration has no key of a member that it never hands out and that can decrypt.

**Fix.** `--for` is gone. `--for-bundle` refuses a bundle whose key the configuration lists, such as a member's founding bundle, which had the same effect.
A further listed key was rejected: it needs a rotation and a backup of its own, for one file.

**Cost.** A successor runs `member init` once more, and keeps that directory. Earlier files still open.

**Tests.** `MemberFilesTest.auditorOfASuccessorCannotUnwrapTheKeysThatWereLeftForIt`, `FailedMemberTest`.
