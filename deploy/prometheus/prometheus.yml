# An example for one cluster. Give each cluster its own job: the rules aggregate by job and group.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: reprise
    # For a cluster with credentials, after `reprise token create prometheus --scope metrics`:
    # scheme: https
    # tls_config: {ca_file: ca.crt, server_name: reprise.internal}
    # authorization: {credentials_file: prometheus.token}
    static_configs:
      # The client address of every node, spelled as in the topology file.
      - targets: ["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403", "127.0.0.1:7404"]
