# Telling a restored disk from an intact one

## Problem

Markers expose an old disk only while their holders are not restored with it. Testers forked real networks that way, with [peers](bugs/restored-markers-confirm-restored-disks.md)
and with [orderers](bugs/copied-orderers-confirm-each-other.md) as holders. We had argued that a restored network equals an intact one. That is true of the files' content, but not of the files.

## Which fact shows a copy

All verdicts are by reasoning; `DirectoryStampTest` runs the chosen one on the local file system.

| Option | Verdict |
|---|---|
| The change time (`ctime`) | Catches every copy, but also `chown` and `chmod`, which Kubernetes can run at a mount. A reboot would look like a copy. |
| The device or file system ID | Can change at a reboot, and a restore to the same disk keeps it. |
| The inode and creation time of each marker file | Misses `cp -a` and `rsync --inplace` over the existing files. ext4 also reuses inodes, so the inode alone is not enough. |
| The same, of a file that is replaced every 5 s | Chosen. An old content then names a file that no longer exists. The vote's write is unchanged. |
| A new file name at each write | A backup of a running node could miss the stamp, and would then pass for data of 0.4.0. |

A holder deletes copied markers, in place of flagging them. They could still refute a vouch, but a lost marker is a state that the models and 0.4.0 already know.

On loop devices with ext4, XFS and Btrfs, `DirectoryStamp` took a directory for the original after an unmount and a mount, and for a copy after `cp -a` to a new directory or over the old one. No machine was rebooted.

Data of 0.4.0 has no stamp. Its files count only if they were written after their creation; [my first rule](bugs/backups-of-the-previous-release-pass-for-originals.md) was weaker.

## Snapshots

A snapshot of age A is an outage of length A, to every running node. `restored-nodes.pml` checks both sides:

| Rule after a long outage | Result |
|---|---|
| Wait 5 s for a silent peer (`NO_OUTAGE_WAIT`) | Forks although the peer returns soon. |
| Wait for all peers (`UNBOUNDED_OUTAGE_WAIT`) | Intact disks never resume without one member. |
| Wait for as long as the outage | Chosen. It at most doubles an outage, unless the orderer restarts during the wait, and last night's snapshot waits for hours, while its operators are present. |

A first draft looked only at the orderer's own outage. An orderer that returned to a bare quorum after a day would then have waited another day. Holders now report for how long they have been
in use, and those that ran throughout cannot be old snapshots.

The model then finds a second block only if an orderer and a holder of its marker both return from snapshots and the peer with the block outstays the wait, or if the orderers know nothing of
an [added peer](bugs/restored-orderers-ignore-added-peer.md) that is down. It enumerates one restore of 3 `raft` orderers and up to 4 peers, without liars or timing.

## The waits that these fixes add

Each applies only to an orderer that too few established orderers can confirm. `wuhollow vouch` ends all but the first; a copy needs `--continue-from-peers`.

| Situation | Before | Now |
|---|---|---|
| Any such start, also of a new network or a single orderer | 0 to 1.5 s | 2 s; 5 s if its disk may have been restored |
| A new network's first block, with a peer down | 5 s | Until that peer runs |
| A running node's `updates.bin` has an update whose block nobody supplies | None | As for a peer that is down |
| All orderers run, a peer is down, and too few other orderers have confirmed markers | 5 s | Until that peer runs |
| The orderer's disk is a copy, and a peer is down | 1 to 5 s | Until that peer runs |
| Its marker nodes are copies | None | Until all orderers and peers run; until a vouch if it is a copy too |
| It and its marker nodes were down for over 10 minutes, and a peer is down | 1 to 5 s | As long as the outage |

Later fixes add these. A plain `vouch` ends none of them, unless stated.

| Situation | Wait |
|---|---|
| [An emptied disk](bugs/vouch-accepts-an-emptied-disk.md), and a peer is down | Until that peer runs, or `--continue-from-peers` |
| A running peer's head [cannot be verified](bugs/vouch-ignores-restarted-peers.md) | Until its blocks arrive; 15 s with a confirmed or vouched disk |
| A peer that cannot connect has [shown a header](bugs/restored-orderers-refuse-later-member.md) | Until a current `updates.bin`, or `--continue-from-peers` while that peer is down; 15 s with a confirmed disk |
| A vouch or an update has dropped a head | 5 s |
| [`discarded-chain`](bugs/discarded-chain-stops-orderers.md) is recorded | Until the kept height is stored. A peer with a discarded head counts as down, and one with an [early update](bugs/emptied-orderer-fetches-discarded-chain.md) supplies no transactions. |
| Every `bft` vote, from rules version 5 | For [markers at other members](bugs/bare-quorum-waits-for-own-peers.md) |

A quorum of intact disks still resumes without two of seven orderers and their members' peers. If instead the peers of one of the five *running* orderers stay away, `bft` needs
[markers at other members](bugs/bare-quorum-waits-for-own-peers.md).

Each node also writes a file of under 100 bytes every 5 s, with two fsyncs, outside the path of a vote. I did not measure an effect on latency.
