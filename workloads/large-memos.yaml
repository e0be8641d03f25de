# Records that carry kilobytes of incompressible text.
seed: 3
phases:
  - {duration_s: 30, rate: 1000, end_rate: 6000, warmup: true}
  - {duration_s: 120, rate: 6000}
memo_bytes: {p50: 1000, p99: 4000}
