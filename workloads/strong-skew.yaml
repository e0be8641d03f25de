# Traffic concentrated on few receipts, balances, accounts and organizations.
seed: 8
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 120, rate: 12000}
hot: {fraction: 0.2, key_count: 10, zipf: 1.5, read_fraction: 0.001, shift_interval_s: 10}
receipt_zipf: 1.2
account_zipf: 1.5
organization_zipf: 1.5
chain_fraction: 0.3
race_fraction: 0.05
duplicate_fraction: 0.1
