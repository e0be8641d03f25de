# A short run of the default mix at a rate that a small network sustains.
seed: 13
key_count: 10000000
phases:
  - {duration_s: 24, rate: 1000, end_rate: 8000, warmup: true}
  - {duration_s: 10, rate: 8000, warmup: true}
  - {duration_s: 20, rate: 8000}
