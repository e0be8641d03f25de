# A manifest of the block log, and a simulation of recovery

## The problem

A peer inferred which blocks it held from the names in two directories and the file `backfill`. A segment was assumed to end where the next
began. Each way in which that failed got its own fix: [a restore beside an archive](bugs/overlapping-archive.md),
[a file that hides a longer one](bugs/restore-hides-archived-segment.md), [a late mount](bugs/late-mount-hides-segments.md), and
[one with other boundaries](bugs/overlap-within-archive.md), which restarted the peer's services. `Recovery` had 754 lines, slept on real time,
and could be tested only with peers over TLS.

## Options

| Option | Verdict |
|---|---|
| The manifest is the only truth, and unlisted files are ignored | Rejected. Operators move archive files, and 0.3.0 changes the directories after a rollback without updating it. |
| Keep the recorded boundaries, and copy blocks out of unlisted files | Rejected on paper. Names collide, and a restored peer would rewrite its whole archive. |
| Write the manifest at each seal | Rejected: two more fsyncs on the commit path, and a lock that a hung archive disk could hold. |
| Cover the heights from the top down with prefixes of files | Chosen. |

Going down, any file that holds the current height also holds everything from its own first height to there. So every set of overlapping files gives a
log without a copy, in one pure function, `BlockManifest.reconcile`. What remains is a duplicate, which is compared and then deleted or trimmed.
A crash, a rollback to 0.3.0, a migration and an operator's `mv` all become the same case: the files differ from the manifest.

The plan had four states. Offline had to be a fifth, since a peer [must not fetch](bugs/backfill-fills-disk.md) what its operator removed.
`backfill` is still written, for the audit and for 0.3.0. If it disagrees with the manifest, 0.3.0 has run since, and the manifest is discarded.

A backup is a `BlockLog` with a manifest, and `LogRepairer` repairs it from the peer's files. Reading them over gRPC would have removed the last
listing of a peer's directories, but that service is limited to 40 MiB/s and a share of one core.

## What the simulation found

All but the last were in the new code.

| Seeds | Finding | Fix |
|---|---|---|
| 148, 196 | Blocks were lost in a power loss. By reading: a copy to the archive failed before its last sync, so the durable file was deleted as the duplicate. | Sync the remaining copy first. |
| 223 | A step removed the only intact copy of five blocks after a late mount. | Measure a file again before it is replaced or deleted, and repair the other copy first. |
| 21, 137, 170 | A returned file was longer than its offset file said, so the overlap stayed. | Read the last record of each file that the manifest lacks. |
| 298 | A ready peer did not archive during the backfill's delay, as in 0.3.0. | It archives at once. |

I first blamed seed 21 on the guess for files without offsets, and narrowed that guess to no effect. Archiving during a start's repair
seemed harmless, but created `data/archive` where the operator was about to put the absent disk; an existing test caught that.

## Size: the goal was missed

The goal was a fifth less code for recovery, sync and backups. These are lines of main sources without blank lines, comments, `package` and `import`.
"Block log" is `BlockLog`, `BlockManifest`, `ManifestFile` and `Segment*` in `commit`, and `SegmentedLog`, `SealedSegments` or `SegmentDirectory`, and `ArchiveOverlaps`.

```sh
git ls-tree -r --name-only COMMIT | grep '/src/main/.*/peer/recovery/' | sed 's/^/COMMIT:/' | xargs git show |
    grep -cvE '^\s*($|import |package |/\*|\*|//)'
```

| | `recovery` | `sync` | `snapshot` | Block log | Total |
|---|---|---|---|---|---|
| 95b98263 (0.3.0) | 4,242 | 2,429 | 619 | 965 | 8,255 |
| The manifest and the split of `Recovery` | +136 | | | +325 | +461 |
| Backups on the same log | -95 | | | | -95 |
| Block hashes, the finality verifier, the balance index and other work | +146 | +19 | +34 | | +199 |
| de18e86d | 4,429 | 2,448 | 653 | 1,290 | 8,820 |

That is 7% more. I expected the alignment cases to outweigh the manifest, but they were about 250 lines. The manifest needs an encoding,
and cannot replace the measuring of files while operators and 0.3.0 change them. The interfaces cost the rest. Most of the total is snapshot
download, source selection and delivery, which no manifest touches. A fifth would need features to go, such as the speculative store, chunk prefetching
or striped replay, which exist to [shorten the catch-up](catch-up-time.md). `Recovery` has 117 lines now, and the largest of its parts about 250.

## Costs

The first start of 0.4.0 reads the last block of every segment that has an offset file. Each backup run adds a segment. Neither was measured on a large ledger.

## Tests that changed

Two cases of `HistoryRecoveryTest` waited for the old mechanism's traces: each hidden file's name, and a last segment that grows. They now wait until the
mounted disk holds every block through the last hidden one, without a gap. `ArchiveOverlapsTest` became a case of `BlockManifestTest`.
The fuzz test of the backup's reader of `configurations/` went with that reader.

## Checks on real processes

23 reproductions of earlier bugs in archives, backups, repairs and report indexes each passed once at de18e86d. In a network of 0.3.0, one archiving peer went to 0.4.0,
back to 0.3.0 with a snapshot, and forward again, while both releases updated one backup in turn. Each release then restored that backup beside the archive.
Every audit passed. With read locks refused through `LD_PRELOAD`, the restore of 0.3.0 failed and that of 0.4.0 succeeded.
