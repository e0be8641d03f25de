# 60,000 operations a second, for nodes with 4 cores.
seed: 24
phases:
  - {duration_s: 55, rate: 3000, end_rate: 60000, warmup: true}
  - {duration_s: 10, rate: 60000, warmup: true}
  - {duration_s: 40, rate: 60000}
