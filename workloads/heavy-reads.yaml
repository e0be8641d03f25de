# Ten reads per write, some of them long ranges.
seed: 7
phases:
  - {duration_s: 30, rate: 1000, end_rate: 3000, warmup: true}
  - {duration_s: 120, rate: 3000}
reads: {point_rate: 30000, range_rate: 200}
