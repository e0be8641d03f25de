# Steps to peak load on 60 to 240 organizations with one-core peers, whose JIT compiler needs a long ramp.
key_count: 1000000
phases:
  - {duration_s: 25, rate: 50, end_rate: 1000, warmup: true}
  - {duration_s: 60, rate: 1000, end_rate: 4000, warmup: true}
  - {duration_s: 20, rate: 4000, end_rate: 6000, warmup: true}
  - {duration_s: 20, rate: 6000}
  - {duration_s: 20, rate: 6000, end_rate: 9000, warmup: true}
  - {duration_s: 20, rate: 9000}
  - {duration_s: 35, rate: 9000, end_rate: 12000, warmup: true}
  - {duration_s: 60, rate: 12000}
