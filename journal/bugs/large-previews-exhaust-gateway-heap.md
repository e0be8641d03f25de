# Large previews exhausted a gateway's heap

**Found** by a tester, which is a model, on real processes. 500 clients previewed a deal of 17 KB, whose answer has 886 KB, at a gateway with 256 MiB. It exited with `OutOfMemoryError`.

**Cause.** A preview was charged only for its body. Each result got a thread of its own, so results accumulated whenever peers were faster than their description.

**Fix.** A result is charged for its size when it arrives, and dropped with 503 if the others hold an eighth of the heap. A limit on the number of previews was rejected: those that wait for a height or a slow contract would hold its permits.

**Cost.** Each result is encoded once more, to measure it.

**Test.** `PreviewQueueTest`.
