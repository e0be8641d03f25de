# Shifting hot balances, with one exact adjustment a second on the hottest of them.
seed: 11
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 240, rate: 12000}
# The hottest key gets 15.6% of 360 hot operations a second. For blocks of 2,000 transactions,
# create the network with --block-timeout-ms 200.
hot: {fraction: 0.03, key_count: 300, zipf: 0.99, read_fraction: 0.018, shift_interval_s: 60}
