# A slow or disturbed snapshot never ended

**Found by.** Models, by reading. Each case was then shown by its test, not on separate processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| A source released a snapshot after 30 minutes, so a longer download or backup failed at every attempt. | The 30 minutes count from the last chunk that was read for the first time. | `SnapshotLeaseTest` |
| Up to 32 parts of 1 MiB share the link. Below about 2 MiB/s all can exceed their 15 s, at every attempt. | The timeout doubles, up to 2 minutes, whenever all sources have failed. | `SnapshotDownloadTest.downloadOverASlowLinkSucceedsAtALaterAttempt` |
| A backup and a recovering peer of the same organization had one slot, and released each other's snapshot. | The backup has its own slot. | `HistoryRecoveryTest.backupKeepsTheSnapshotOfARecoveringPeer` |
| The snapshot's height was the median over peers. With two of four answers, one member could choose a height that nobody reaches. | Each organization counts once. | `SnapshotHeightsTest.twoPeersOfOneMemberCannotChooseTheHeight` |
| A throttle took a pause of the process for work. After 10 minutes of `SIGSTOP`, a one-core source served nothing for 30 more, and a reference merge slept for 90. | A step causes at most 2 s of such sleep. | `ThrottleTest` |

**Cost.** A source can hold four snapshots, and a slow requester can keep one for 30 minutes per chunk. Each can keep a
superseded copy of the state on the disk.

**Speed only, by reading.** A signer that answers just within the timeout gets few parts, and an own peer always signs. A download of
the initial state starts again only after a restart or a failed source, so it ends once the faults do.
