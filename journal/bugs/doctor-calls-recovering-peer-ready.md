# `doctor` called a recovering peer ready

Found by a tester (a model). A peer with a gap in its reference index refused transactions, and `cluster
status` showed `recovering`.

**Cause.** `doctor`, the gateway's `/readyz` and the console used `is_current` of `GetHead`, which covers only
the ledger.

**Fix.** Every node adds the readiness of its own status to that answer. `is_current` keeps its meaning,
because other peers and reads can still use such a peer's blocks. A malformed `network_id` is now a finding,
where it ended the whole command.

**Cost.** Two new fields in `HeadResponse`, which older nodes omit.

**Test.** `DoctorTest`, `ChecksTest`, `ScriptedNodeReaderTest`.
