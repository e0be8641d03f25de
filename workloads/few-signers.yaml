# One signing identity per organization.
seed: 4
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 120, rate: 12000}
client_count: 14
