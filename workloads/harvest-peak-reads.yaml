# harvest-peak.yaml with 6,000 point reads a second.
phases:
  - {duration_s: 60, rate: 1000, end_rate: 12000, warmup: true}
  - {duration_s: 1200, rate: 12000}
reads: {point_rate: 6000}
