rule_files: [alerts.yml]
scrape_configs:
  - job_name: cenotaph
    scrape_interval: 15s
    # For a cluster on loopback, use http and drop tls_config.
    scheme: https
    tls_config: {ca_file: ca.pem}
    # An auditor's token, alone in a file.
    authorization: {credentials_file: auditor.token}
    static_configs:
      # The "http" address of every node in cluster.json.
      - targets: [a0.example.com:7400, a1.example.com:7400, a2.example.com:7400, db1.example.com:7400]
