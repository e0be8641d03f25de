# Three minutes at 75,000 operations a second, then 1.5 times that.
phases:
  - {duration_s: 60, rate: 2000, end_rate: 75000, warmup: true}
  - {duration_s: 15, rate: 75000, warmup: true}
  - {duration_s: 180, rate: 75000}
  - {duration_s: 20, rate: 112500}
