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
      # Servers. Separate routers use the same port, and separate nodes port 7001.
      - targets: ["host-1:7101", "host-2:7101", "host-3:7101"]
      # Controllers.
      - targets: ["host-1:7201", "host-2:7201", "host-3:7201"]
