# harvest-peak-reads.yaml for 10 minutes, on the state and the references of a ledger that is a year old.
key_count: 160000000
preloaded_reference_count: 600000000
phases:
  - {duration_s: 60, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 600, rate: 12000}
reads: {point_rate: 6000}
