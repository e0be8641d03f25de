# Steps of 6 s up to and past the capacity of a small network.
seed: 12
key_count: 10000000
phases:
  - {duration_s: 24, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 6, rate: 15000}
  - {duration_s: 6, rate: 20000}
  - {duration_s: 6, rate: 25000}
  - {duration_s: 6, rate: 30000}
  - {duration_s: 6, rate: 40000}
