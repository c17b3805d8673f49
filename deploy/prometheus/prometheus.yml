# An example for the hosts and ports of deploy/lockstep.toml. The rules assume one cluster per
# Prometheus server, and job names that start with "lockstep".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lockstep
    scheme: https
    tls_config:
      ca_file: /etc/lockstep/ca.pem
    static_configs:
      - targets: ["control-1:7201", "control-2:7201", "control-3:7201"]
      - targets: ["router-1:7101", "router-2:7101"]
      - targets: ["node-1:7001", "node-2:7001", "node-3:7001"]
