# A successor's auditor can unwrap the keys that were left for it

**Open.** Found by a tester, which is a model. `wrap-keys --for ORG` encrypts for ORG's newest encryption key, which ORG also gives to its auditors. With the wrapped file, such an auditor reads the other member's amounts until that member rotates.

The configuration has no key of a member that it never hands out and that can decrypt: admin and recovery keys only sign, and can be in a device. The manual now has a successor's file wrapped for a separate bundle, which avoids it.
A fix either removes `--for` or lists a further key. Neither is built.

**Test.** `MemberFilesTest.auditorOfASuccessorCannotUnwrapTheKeysThatWereLeftForIt` is expected to fail.
