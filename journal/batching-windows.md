# What bundles and endorser Merkle roots gain

Windows of one were forced by setting `OperationCoordinator.MAX_WINDOW_SIZE` and
`RootSigner.MAX_DIGESTS_PER_ROOT` to 1. Single runs at 1,500 tx/s, 15 s after a 25 s ramp, with 4
organizations and `bft`. Nodes and generator share 5 cores, so latencies are high and CPU includes JIT compilation.

| Bundles | Roots | Goodput | p50, p99 (ms) | Peer CPU µs per transaction | Ledger bytes per transaction |
|---|---|---|---|---|---|
| yes | yes | 1,506 | 134, 218 | 341 | 273 |
| yes | no | 1,506 | 127, 228 | 347 | 261 |
| no | yes | 1,506 | 293, 657 | 388 | 860 |
| no | no | 1,231 | 3,367, 6,472 | 537 | 433 (peers lagged; not comparable) |

With four SDK instances, bundles do all the work and roots gain nothing. Without bundles, as with very
many small clients, roots keep the network below saturation. Both stay.

## Window lengths

One run per row, with the windows fixed by a patch and the peers' bundling advice ignored: 14
organizations of one peer, 14 SDK instances, 20,000 tx/s. [peer-cpu.md](peer-cpu.md#each-change-by-itself)
has the method; CPU figures are of its fourth variant. In the rows marked *, the host withheld 15 to 19% of
the CPU time, which raises their latency and CPU.

| Bundle window, ms | Root window, ms | Roots/s per peer | Stage 1, µs/tx | Outside endorsement, µs/tx | Ledger bytes/tx | p50, p99 (ms) |
|---|---|---|---|---|---|---|
| 20 | one signature per request | 7,500 | 29.0 | 48.2 | 245 | 79, 158 |
| 20 | 5 | 2,630 | 13.7 | 34.6 | 268 | 75, 130 |
| 20 | 14 * | 970 | 9.8 | 30.7 | 278 | 144, 319 |
| 20 | default, 14 to 42 * | 570 | 8.3 | 28.8 | 290 | 146, 265 |
| 20 | 28 * | 510 | 8.7 | 29.0 | 288 | 160, 372 |
| 20 | 56 | 270 | 6.4 | 21.1 | 304 | 142, 191 |
| 10 | 28 | 540 | 8.7 | 28.8 | 351 | 99, 151 |
| 40 | 28 | 530 | 7.5 | 24.2 | 262 | 122, 174 |

With 14 organizations, roots save 20 µs per transaction on every peer, for 45 bytes of Merkle paths. A
millisecond of root window adds about 1.3 ms to the median, because both endorsement rounds wait for it.
A bundle window of 40 ms instead of 10 saves 4.6 µs and 90 bytes, and adds 23 ms. The defaults stay.

[state-store.md](state-store.md) has the gains of pipelining and of the state store.
