# Peak load on 60 to 240 organizations with one-core peers, whose JIT compiler needs a long ramp.
key_count: 1000000
phases:
  - {duration_s: 25, rate: 50, end_rate: 1000, warmup: true}
  - {duration_s: 50, rate: 1000, end_rate: 5000, warmup: true}
  - {duration_s: 45, rate: 5000, end_rate: 12000, warmup: true}
  - {duration_s: 10, rate: 12000, warmup: true}
  - {duration_s: 60, rate: 12000}
