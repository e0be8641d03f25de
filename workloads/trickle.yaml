# A nearly idle network, where latency is that of a lone transaction.
seed: 10
key_count: 200000
phases:
  - {duration_s: 20, rate: 200, warmup: true}
  - {duration_s: 60, rate: 10}
