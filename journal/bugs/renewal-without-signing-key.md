# `member renew` added no `UID` if the signing key was moved

**Found** by a tester (a model), by reading. A node of 0.2.0 with a reused name stayed restricted after a renewal that reported success.

**Cause.** Without the key file, the renewal copied the old subject.

**Fix.** It takes the public key that the configurations list for the `node_id` and name in `node.yaml`, if there is exactly one. IDs are not reused.

The first version looked the key up by name if `node.yaml` was absent too. That could give a removed node's directory its replacement's identity, so such a
certificate keeps its subject, and needs `--node` with the complete directory.

**Test.** `MemberFilesTest.renewalTakesAMovedSigningKeyFromTheConfiguration`. A real peer of 0.2.0 got its `UID` only with the fix, and then served.
