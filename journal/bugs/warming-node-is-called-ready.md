# The gateway called a node ready during its warm-up

Found by a developer and reproduced by a tester (both models). The node's `/health/ready`, `doctor` and `cluster
status` called it not ready, while the console and the gateway's `/readyz` called it ready.

**Cause.** The SDK ignored `is_warming_up` in a node's head.

**Fix.** `/v1/network` gives such a node the state `recovering`, as its own status does, with `warming_up: true`.
`/readyz` needs a peer that has ended its warm-up. The node serves meanwhile, so it still counts for quorums and
endorsement policies, and the console shows "Warming up" instead of "Halted".

**Rejected.** Calling the node ready everywhere would let a rolling restart move the load to cold nodes. A fourth
value of `state` would break generated clients that check the enumeration.

**Cost.** If all peers of a member restart without load, its `/readyz` stays 503 for their warm-up too. The gateway
accepts requests meanwhile. `NodeHead` has one more component.

**Test.** `WarmUpReadinessTest`, `HealthMonitorTest`, `console-answers.test.ts`.
