# A slow peer's warm-up ran for minutes, also under load

**Found by** a tester, which is a model, on 240 one-core peers.

**Symptom.** The warm-up ran for over 300 s instead of 60, and for up to 151 s after real load had begun. `/status` did not answer, and the peer never caught up.
The training run of the AOT cache also ran beside real load. A real-time process that takes half to two thirds of a peer's only core shows the same on one machine.

**Causes.**
- The durations limited only the schedules of the scratch load. The creation and closing of two networks had no limit, and the generator sends every late arrival.
- The scratch load had a fixed rate. A slow core queued the excess on the event loop that the real node shares, so the real node received too little to notice its load.
- With 10 to 25 runnable threads, each compiler got a twentieth of the core, so the code stayed interpreted and the core saturated.
- The training run started after one sample without load, which a starved peer gives under any load.

**Fix.** One deadline covers the creation and the load, of a single network with a fifth of the keys. At most 32 scratch calls per core are open, and further arrivals are discarded.
A stop interrupts the uncommon traffic, and closes all scratch nodes together, transports first. The first compiler has a raised priority.
The training run starts only five minutes after the last load, and is repeated if load cancels it.

**Result.** On 240 one-core peers, the warm-ups ended after 61 to 69 s, closing included, and all had their AOT cache after 81 to 150 s; no load came meanwhile. With half a core of a busy machine and load from the middle of the warm-up on,
the peer was at most 26 blocks behind, caught up, and always answered `/status`. The scratch nodes still needed about 30 s to close there.

**Rejected.** Idle priority for the scratch threads: shared threads that they start would inherit it, and a preempted one could hold a lock of the real node.
Idle priority for the training run: a machine without idle time would never get a cache.

**Tests.** `WarmUpDeadlineTest`, `LoadDetectorTest` and `GeneratorTest.loopWithABoundDiscardsTheArrivalsThatANetworkCannotCarry`.
