# Mostly settlements, all on 20 cash accounts.
seed: 6
phases:
  - {duration_s: 30, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 120, rate: 12000}
mix: {transfer_receipt: 10, settle_trade: 80, split_receipt: 0, pledge_receipt: 5, release_pledge: 5}
account_count: 20
account_zipf: 1.2
