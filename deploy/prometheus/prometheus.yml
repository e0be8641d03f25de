global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The rules and the dashboard select this job name, and assume that the job is one network.
  - job_name: wuhollow
    static_configs:
      # Each node's monitoring_host and monitoring_port.
      - targets: ["127.0.0.1:7051"]
