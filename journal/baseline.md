# The baseline

The baseline is commit `2ecd318`, the first that starts a cluster, carries the benchmark and audits
it. Later versions are measured against it.

Both runs used virtual machines, one node each, 40 million keys and default settings. They are single
runs. Traffic between these machines passes a tunnel that takes 30 to 40% of a core under this load.

```sh
wuhollow cluster init --dir D --hosts hosts.txt --orgs 4 --peers-per-org 1 --orderers 3 \
    --ordering raft --workload workloads/harvest-peak.yaml
wuhollow bench --dir D --as ORG --workload W --start-at T --report ORG.json --history ORG.history
wuhollow bench merge *.json --report report.json
```

| Network | Workload W | Result |
|---|---|---|
| 4 peers of 3 cores, 3 `raft` orderers of 2, 4 load hosts of 3 (30 cores), no added delay | `harvest-peak.yaml` with its second phase cut to 180 s | 2,161,424 of 2,161,424 committed, 12,008 tx/s, p50 104 ms, p99 254 ms. All 64,996 hot operations committed on the first attempt. 232 bytes and 129 µs of peer CPU per transaction. |
| 56 peers and 7 `bft` orderers of 2 cores, 14 load hosts, four sites 20 to 60 ms apart | ramp for 40 s, 12,000 tx/s for 40 s, then 20,000 and 30,000 for 30 s each | At 12,000: 11,845 tx/s, 1.2% refused, p50 590 ms, p99 of the admitted 1,978 ms, 339 bytes per transaction. Goodput saturated at about 19,000 tx/s. |

On the second network the busiest peers had no idle CPU at 12,000 tx/s. In percent of a core: stage 1
and prefetch 49, JIT compiler 28, commit 20, gRPC 13, endorsement 13, RocksDB flushes 6, and 42 outside
the JVM. Young collections paused for 70 ms.
