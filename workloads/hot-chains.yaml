# A short run with shifting hot balances, one exact adjustment a second on the hottest, and chains.
seed: 14
key_count: 1000000
phases:
  - {duration_s: 20, rate: 1000, end_rate: 8000, warmup: true}
  - {duration_s: 8, rate: 8000, warmup: true}
  - {duration_s: 26, rate: 8000}
hot: {fraction: 0.03, key_count: 300, zipf: 0.99, read_fraction: 0.027, shift_interval_s: 10}
chain_fraction: 0.1
