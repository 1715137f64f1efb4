# Alert rules for one LogLake cluster, whose nodes Prometheus scrapes as the job "loglake".
# docs/operations/operations.md describes the metrics. Check changes with:
#   promtool test rules deploy/prometheus-alerts-test.yml
groups:
  - name: loglake
    rules:
      - alert: LogLakeNodeDown
        expr: up{job="loglake"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LogLakeCatalogHasNoLeader
        expr: absent(loglake_catalog_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The catalog has no leader, so commits and queries fail."}
      - alert: LogLakeCatalogSuspended
        expr: max(loglake_catalog_suspended) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The catalog is suspended. The log of its leader says why."}
      - alert: LogLakeIngestSlow
        expr: max by (table) (loglake_ingest_freshness_seconds) > 120
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Records of {{ $labels.table }} take over 2 minutes to become queryable."}
      - alert: LogLakeIngestLate
        expr: max by (table) (loglake_ingest_freshness_seconds) > 300
        labels: {severity: critical}
        annotations: {summary: "Records of {{ $labels.table }} have waited over 5 minutes, or Kafka does not answer."}
      - alert: LogLakePartitionStopped
        expr: max by (table) (loglake_ingest_stopped_partitions) > 0
        labels: {severity: critical}
        annotations: {summary: "A partition of {{ $labels.table }} waits for an operator. See system.ingest_partitions."}
      - alert: LogLakeKafkaStopped
        expr: loglake_kafka_running == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has stopped Kafka. Its log says why."}
      - alert: LogLakeKafkaDiskFull
        expr: loglake_kafka_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses records, because its Kafka disk is full."}
      - alert: LogLakeKafkaRefusesTopic
        expr: max(loglake_kafka_refused_topics) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Kafka refuses records for a topic that no table reads."}
      - alert: LogLakeBlobDiskLow
        expr: loglake_blob_available_bytes / (loglake_blob_available_bytes + loglake_blob_stored_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 15% of its blob space left. Add blob nodes or shorten retention."}
      - alert: LogLakeCorruptReplicas
        expr: loglake_blob_corrupt_objects > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returns wrong bytes."}
      - alert: LogLakeRepairBehind
        expr: sum(loglake_blob_repair_queued_objects) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Files have had too few replicas for an hour."}
      # Class 53 is a lack of resources, 58 unreachable data and XX an internal error.
      - alert: LogLakeQueriesFail
        expr: >-
          sum(rate(loglake_query_duration_seconds_count{sqlstate=~"(53|58|XX).*"}[5m]))
          / sum(rate(loglake_query_duration_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 5% of the queries fail from overload or faults."}
