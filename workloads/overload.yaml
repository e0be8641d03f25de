# Peak load, a minute at 75,000 operations a second, and the recovery.
seed: 9
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 60, rate: 75000}
  - {duration_s: 60, rate: 12000}
