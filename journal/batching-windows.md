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
many small clients, roots keep the network below saturation. Both stay. Other window lengths were not measured.
