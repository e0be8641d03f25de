# A minute at 30,000 operations a second, a minute at 2.5 times that, and the recovery.
seed: 9
phases:
  - {duration_s: 45, rate: 2000, end_rate: 30000, warmup: true}
  - {duration_s: 15, rate: 30000, warmup: true}
  - {duration_s: 60, rate: 30000}
  - {duration_s: 60, rate: 75000}
  - {duration_s: 20, rate: 12000}
