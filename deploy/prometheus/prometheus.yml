rule_files: [alerts.yml]

scrape_configs:
  - job_name: storylog
    scrape_interval: 15s
    # With TLS, use a token that has the cluster-wide read right:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/storylog-ca.crt}
    # authorization: {credentials_file: /etc/prometheus/storylog-token}
    static_configs:
      # Every node, at its own port plus one.
      - targets: ["127.0.0.1:7401"]
