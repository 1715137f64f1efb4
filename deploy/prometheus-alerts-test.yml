rule_files: [prometheus-alerts.yml]
tests:
  - name: A healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="loglake", instance="a"}', values: 1x90}
      - {series: 'loglake_catalog_leader{instance="a"}', values: 1x10 0 0x80}
      - {series: 'loglake_catalog_leader{instance="b"}', values: 0x10 0 1x80}
      - {series: 'loglake_catalog_suspended{instance="a"}', values: 1 0x90}
      - {series: 'loglake_ingest_freshness_seconds{instance="a", table="events"}', values: 10x10 130 10x80}
      - {series: 'loglake_ingest_stopped_partitions{instance="a", table="events"}', values: 0x90}
      - {series: 'loglake_kafka_running{instance="a"}', values: 0 0 1x90}
      - {series: 'loglake_kafka_disk_full{instance="a"}', values: 0x90}
      - {series: 'loglake_kafka_refused_topics{instance="a"}', values: 0x90}
      - {series: 'loglake_blob_available_bytes{instance="a"}', values: 20x90}
      - {series: 'loglake_blob_stored_bytes{instance="a"}', values: 80x90}
      - {series: 'loglake_blob_corrupt_objects{instance="a"}', values: 0x90}
      - {series: 'loglake_blob_repair_queued_objects{instance="a"}', values: 9x30 0x60}
      - {series: 'loglake_query_duration_seconds_count{instance="a", sqlstate="00000"}', values: 0+100x90}
      - {series: 'loglake_query_duration_seconds_count{instance="a", sqlstate="22012"}', values: 0+50x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}
  - name: Each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="loglake", instance="b"}', values: 0x90}
      - {series: 'loglake_catalog_leader{instance="a"}', values: 0x90}
      - {series: 'loglake_catalog_suspended{instance="a"}', values: 1x90}
      - {series: 'loglake_ingest_freshness_seconds{instance="a", table="events"}', values: 0+60x90}
      - {series: 'loglake_ingest_freshness_seconds{instance="c", table="events"}', values: 0x90}
      - {series: 'loglake_ingest_stopped_partitions{instance="a", table="events"}', values: 1x90}
      - {series: 'loglake_kafka_running{instance="a"}', values: 0x90}
      - {series: 'loglake_kafka_disk_full{instance="a"}', values: 1x90}
      - {series: 'loglake_kafka_refused_topics{instance="a"}', values: 1x90}
      - {series: 'loglake_blob_available_bytes{instance="a"}', values: 10x90}
      - {series: 'loglake_blob_stored_bytes{instance="a"}', values: 90x90}
      - {series: 'loglake_blob_corrupt_objects{instance="a"}', values: 2x90}
      - {series: 'loglake_blob_repair_queued_objects{instance="a"}', values: 9x90}
      - {series: 'loglake_query_duration_seconds_count{instance="a", sqlstate="00000"}', values: 0+100x90}
      - {series: 'loglake_query_duration_seconds_count{instance="a", sqlstate="58030"}', values: 0+10x90}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 70m
        exp_samples: [{labels: "{}", value: 13}]
