# Every gateway serves the whole cluster's metrics. Name two, so that one may fail.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: freshet
    # The password goes only to a gateway that this authority has certified. `freshet certificate` makes the file.
    scheme: https
    tls_config:
      ca_file: ca.crt
    basic_auth:
      username: prometheus
      password_file: freshet.password
    static_configs:
      - targets: ["gateway1.example.com:6544", "gateway2.example.com:6544"]
