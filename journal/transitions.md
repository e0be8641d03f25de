# Cold peers are no overload

**Problem.** The [upgrade at peak](reference-runs-0.4.md#the-upgrade-at-peak-a-miss) refused 42,221 operations: at the activation of grain 4, and when a member stopped peers right after its others were `ready`.

**Reproduction.** `tools/bench/scripts/run-upgrade` takes 3 members with 2 peers each from 0.3.0 to this release, one peer at a time, and activates it. With all processes on 4 cores and 2,500 tx/s, 68c0dcf5 refused 9,055 operations
at the restarts and 4,285 at the contracts' activation. Every restart that refused was that of a member's second peer, which left the load to the one that had just returned.

**Cause.** In both cases the time went into execution and endorsement, for about 5 s, and hardly into validation. That fits code that is not compiled yet; no profile was taken.
The guess that clients were still reconnecting was wrong as a cause of refusals: an unreachable organization makes operations wait, and a client then probes all its peers every 250 ms.

| Option | Result |
|---|---|
| Warm up grain 4 on a scratch network before its activation | Not built. A peer that starts under load has no CPU time for it, and it does nothing for restarts. |
| Report `ready` only once the compiler is idle | Not built. It would cut the latency at restarts, but not at the activation. |
| Clients alone retry instead of refusing | Not built alone. Retries return in a random order, so the unlucky ones would wait for the whole episode. |
| Peers queue for longer, and clients defer their refusals, for some seconds after a known event | Chosen. The two halves were not measured separately. |

**Measured.** `PIN=1 PAUSE_S=3 run-upgrade OLD 8000` on an otherwise idle 32-core AMD EPYC VM, beside `run-hot-account`: ca7bd121 without and with the first version of the change, in turn. Each member endorses all 8,000 tx/s, more than any in the reference setup.

| | Without | With |
|---|---|---|
| Refused at the restarts | 38,633; 31,779; 34,412 | 0; 0; 0 |
| Worst second at a first peer's restart, ms | 336; 198; 255 | 297; 414; 315 |
| Worst second at a second peer's restart, ms, without the refused | 2,138; 2,445; 2,341 | 6,242; 3,041; 2,980 |
| Refused at the contracts' activation | 2; 0; 0 | 0; 1; 0 |
| Worst second there, ms | 1,193; 965; 1,061 | 975; 1,187; 1,309 |

The price is latency: a cold peer that gets all of its member's load misses 2.5 s. With two cores for each peer, the activation caused no overload here even without the change.

**What failed.**
- A first limit of 5 s for an operation's age left 137 refusals at the activation on 4 cores. It is now 10 s.
- The three refusals above were debits after ten conflicts. That limit no longer applies in a transition.
- A member that refused everything and kept reconnecting stayed in transition for good. Each operation that needed it was executed about 30 times, and in a simulation the own peers then refused a third of the unrelated ones.
  Such retries are now bounded at five. Waking them when the overload merely lapsed made a burst, so they wait for an endorsement by that member.

With these changes (ad6ccd20), one run on 4 cores of a host at a load average of about 110 refused nothing at the restarts or the activations, with a worst second of 8.9 s.
It refused 1,131 operations between them, while `config` commands shared those cores.

**Cost.** Real overload that coincides with a restart or an update is reported after up to 10 s instead of 1 s, for 15 s.
