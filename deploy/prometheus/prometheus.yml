# Scrapes every coordinator of one cluster. The rules treat one job as one cluster, and expect the job's name
# to begin with "hushgrid". Make the token with: hushgrid token CONFIG prometheus --role metrics > hushgrid.token
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hushgrid
    authorization:
      credentials_file: hushgrid.token
    # A console on another machine has TLS. For that, add:
    # scheme: https
    # tls_config: {ca_file: console-authority.crt}
    static_configs:
      - targets: ["127.0.0.1:8480"]
