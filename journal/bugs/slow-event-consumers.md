# Slow event consumers exhausted the gateway's memory

**Found by** a tester (a model): 40 consumers that replayed 30 MB slowly made a gateway with 256 MiB stall, exit, or stay hung
after they had left, with its network threads failing to allocate direct memory.

**Cause.** Each stream buffered gRPC's window of 8 MiB in direct memory, four blocks in the heap, and a fifth decoded. No budget
counted any of that.

**Fix.** A stream's window is a thousandth of the heap, and it requests one block at a time. A smaller window alone would not do,
since 64 streams with a block of 4 MiB each fill such a heap. So `BlockMemory` charges blocks while they arrive. Above an
eighth of the heap it evicts those of slow consumers, which fetch them again from their cursors. We rejected waiting for
memory, which lets slow consumers delay fast ones, and evicting the largest block, which would never deliver that block.

A failed write now closes an HTTP/1.1 connection, so that a stream cannot continue after a gap.

**Cost.** With a heap of 256 MiB, a stream carries at most 256 KiB per round trip to its peer. A stream with a filter decodes
matching transactions twice. Evictions make the peer read blocks again.

**Tests.** `SmallHeapGatewayTest`, which hung before the fix, and `BlockMemoryTest`.
