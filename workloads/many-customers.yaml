# Payments and balance reads, spread evenly over a million customers' accounts.
key_count: 10000000
phases:
  - {duration_s: 60, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 60, rate: 12000}
mix: {transfer_cash: 1, transfer_receipt: 0, settle_trade: 0, split_receipt: 0, pledge_receipt: 0, release_pledge: 0}
hot: {fraction: 0}
customer_count: 1000000
account_zipf: 0
reads: {point_rate: 6000, account_fraction: 1}
