# A rate that a small network sustains, and then one that saturates it.
seed: 15
key_count: 2000000
phases:
  - {duration_s: 18, rate: 1000, end_rate: 8000, warmup: true}
  - {duration_s: 6, rate: 8000, warmup: true}
  - {duration_s: 12, rate: 8000}
  - {duration_s: 18, rate: 30000}
