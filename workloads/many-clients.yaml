# Peak load for --sdk-instances in the hundreds. The slow start spreads their TLS handshakes.
key_count: 40000000
phases:
  - {duration_s: 25, rate: 50, end_rate: 600, warmup: true}
  - {duration_s: 25, rate: 600, end_rate: 3000, warmup: true}
  - {duration_s: 45, rate: 3000, end_rate: 12000, warmup: true}
  - {duration_s: 15, rate: 12000, warmup: true}
  - {duration_s: 40, rate: 12000}
