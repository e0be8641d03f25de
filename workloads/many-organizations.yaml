# Two minutes of peak load on 60 to 240 organizations with one-core peers.
key_count: 1000000
phases:
  - {duration_s: 25, rate: 50, end_rate: 1000, warmup: true}
  - {duration_s: 55, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 20, rate: 12000, warmup: true}
  - {duration_s: 120, rate: 12000}
