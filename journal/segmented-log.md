# Telling a torn tail from damage

## Problem

After a power loss the last records of a log can be partly written, and must be dropped silently. A
synced record that fails its checksum must not be: that loses confirmed data without a word. The
bytes look the same.

## Options

None was measured; they differ in what they can detect.

| Option | Extra cost per sync | Fault |
|---|---|---|
| Drop everything from the first bad record | none | silently loses synced records |
| Call it damage if an intact record follows | none | unsynced pages reach the disk in any order, so a normal crash needs manual repair; misses damage in the last record |
| A synced end marker in another file | a second fsync | doubles the commit latency |
| Append to the segment's offset file after the fsync, without syncing it | one small write | after a power loss, the last entries may be missing, and damage to exactly those records passes as a torn tail |

## Choice

The last. The offset file is needed anyway for reads by index, and an entry can never exist without
its record being durable. Truncation has to remove the entries first, and sync that.

`FileChannel` was not usable: interrupting one reader closes the channel for the writer too. An
`AsynchronousFileChannel` on the calling thread has positional access and ignores interrupts.

The offset file is now synced too: see [bug-damage-passes-as-torn-tail](bugs/damage-passes-as-torn-tail.md).
