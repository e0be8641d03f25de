# `doctor` ignored the archive's disk

Found by a tester (a model). With a full `data/archive` on its own disk, it reported nothing.

**Cause.** It checked only `data/`, and so did the disk metrics.

**Fix.** It checks each link and mount point in `data/`. The disk metrics, and so the alerts, cover the
archive.

**Test.** `DoctorTest.linkedArchiveHasItsOwnDiskCheckAndMetrics`.
