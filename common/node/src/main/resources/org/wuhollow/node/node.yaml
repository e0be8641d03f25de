# Settings of one Wuhollow Ledger node, read at start. An unknown setting is an error.
# No setting here affects which transactions are valid.

# The node's name, ID and role (peer or orderer) in the network configuration.
name:
node_id:
role:

# Local address of the gRPC port. Other members use the address in the network configuration.
listen_host: 127.0.0.1
listen_port:

# Local address of /metrics, /health/live, /health/ready and /status. They are read-only and have
# no authentication, so expose them to your own monitoring only.
monitoring_host: 127.0.0.1
monitoring_port:

# Memory that the node plans for, Java heap included, in MiB. 0 means 75% of the machine's memory.
memory_budget_mib: 0

# Size of a segment of the block log, in KiB. A peer flushes its state every 3 segments. Small
# values serve tests of recovery and pruning.
log_segment_kib: 65536

# Orderers: segments that are kept although enough peers have committed their blocks.
retained_segments: 16

# Peers: sealed segments that stay in data/blocks. Older ones move to data/archive, which can be a
# mount point or a link to a cheaper disk, and are still served from there. 0 archives nothing.
archive_after_segments: 0

# Peers: how to catch up. auto takes whichever of replay and snapshot is predicted to be faster.
# With replay, the peer validates every block itself, unless its log has lost the first blocks.
catch_up_mode: auto

# Peers: whether to keep the history in data/history, which reports, their proofs and exports need:
# always, never or auto. With auto, two of the member's highest-numbered peers keep it, and another
# starts to if reports find both absent.
history: auto
