# The stamp misjudged the files of 0.4.0

**Found by** a tester, which is a model, on real processes, before any release had the [stamp](../directory-stamp.md).

**Symptoms.**

1. Backups from before the upgrade are restored with `cp -r`, or with `cp -a` over the existing directories, while the intact peer is down. Confirmed blocks were replaced.
2. An orderer goes back to 0.4.0 for over 10 minutes, and is upgraded again while a peer is down. It waited with `silent_peers`, as after an outage.

**Causes.** Without a stamp, only a file that was modified *before* its creation counted as a copy, and `cp -r` sets both times to the present. A backup without a stamp that is copied over a directory
leaves the current stamp in place. And 0.4.0 leaves a stamp unchanged while it runs.

**Fix.** An unstamped file is an original only if it was written over 1 s after its creation, which 0.4.0 does to `disk_probe` every 5 s and to a marker at every vote. `orderer_markers` is
written only at its creation, so any other modification time shows an overwrite, with or without a stamp. If `disk_probe` is over a minute newer than the stamp, it gives the time of the last use.

**Cost.** On a file system without creation times, the first start after the upgrade looks like a copy. So does the marker of an orderer that has not voted since the first second.

**What stays.** A peer does not notice a backup of 0.4.0 that overwrites its markers beside a current stamp. That matters only like a snapshot of that peer, so only if an orderer returns from one too.

**Tests.** `RestoredMarkersScenarioTest`: `copiesOfAReleaseWithoutStamps*`, `backupThatOverwrites*` and `timeUnderAReleaseWithoutStampsIsNoOutage`; `MarkerDirectoryTest.unstampedMarker*`.
