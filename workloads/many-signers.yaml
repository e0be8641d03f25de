# So many signing identities that no cache of keys helps.
seed: 5
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 120, rate: 12000}
client_count: 500000
