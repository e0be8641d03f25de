# After a power loss, damage passed as a torn tail

**Found by.** A model that read the project's own records.

**Symptom.** After a power loss and one flipped bit in a length field, a log opened without any of its five synced
records, and without a warning.

**Cause.** The offset entries, which prove that a record was synced, were not synced themselves.

**Fix.** A sync of the log also syncs the offset file. A power loss now changes nothing about how damage is handled:

| Log | A synced record of the last segment is damaged |
|---|---|
| `bft` votes and decisions, payloads | The later records stay. The rejoin rule and the markers cover a lost vote, and a payload is fetched again. |
| An orderer's headers and configurations, a peer's blocks | The log ends before it, a displaced copy keeps the rest, and the blocks are fetched before the node is ready. |
| A network's only peer, a backup | Opening fails and names the record. |

A peer's marker file is no log. If it is damaged, the peer abstains.

**Rejected.** Searching the tail for the next intact record needs no fsync. But it misses damage in the last record,
and a member could put a forged record into a payload, since the checksum has no key.

**Cost.** A second fsync per sync. With 64 KiB appends on the shared development machine, the median of the bare system
calls rose from 0.6-0.8 to 1.0-1.6 ms (three alternating runs). A slow disk delays each sync twice.

**Test.** `DamageAfterPowerLossTest`.
