# A power loss after a rotation lost the new keys

Found by a tester (a model). With `keys/` on a volume of its own, a power loss just after `config submit` left
neither the new admin key nor the new recovery key.

**Cause.** Across file systems, `Files.move` is an unsynced copy and a deletion, and an unrelated fsync made
the deletion durable. The same kind of mistake was in three more places: new directories such as `next/keys/`
were not synced in their parents, a new `node.yaml` was not synced, and two overlapping `member sync` commands
could retire each other's key.

**Fix.** Each key is copied atomically and durably before its source is replaced or deleted, so `keys/` is
never without a key, and every step can be repeated. New directories are synced. A lock file serializes the
installation of configurations, which never goes back to an older one. An atomic rename was the first idea,
but it refuses exactly the layout that failed.

**Cost.** A few more fsyncs for each rotation.

**Test.** `MemberFilesTest`. A power loss needs privileges, so it checks the order of the real fsync calls,
which it takes from JFR.
