# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a healthy site raises no alert
    interval: 1m
    input_series:
      - { series: 'splitkey_origin_sent_bytes_total{kind="tag"}', values: 0+60e6x60 }
      - { series: 'splitkey_origin_edge_bytes_total{kind="claimed"}', values: 0+60e8x60 }
      - { series: splitkey_origin_responses_total, values: 0+1000x60 }
      - { series: 'splitkey_origin_refusals_total{reason="uplink"}', values: 0+1x60 }
      - { series: splitkey_origin_voters, values: 1x60 }
      - { series: splitkey_consensus_is_voter, values: 1x60 }
      - { series: splitkey_origin_missing_blobs, values: 1000-10x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-1",outcome="cut"}', values: 0+150x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-1",outcome="claimed_sent"}', values: 0+850x60 }
      - { series: 'splitkey_origin_edge_cuts_downloads{edge="edge-1"}', values: 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1h, exp_samples: [] }

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="splitkey"}', values: 0x60 }
      - { series: splitkey_consensus_has_leader, values: 0x60 }
      - { series: splitkey_consensus_diverged, values: 1x60 }
      - { series: splitkey_consensus_silent_read_groups, values: 1x60 }
      - { series: splitkey_ready, values: 0x60 }
      - { series: 'splitkey_origin_sent_bytes_total{kind="fill"}', values: 0+60e7x60 }
      - { series: 'splitkey_origin_edge_bytes_total{kind="claimed"}', values: 0+60e8x60 }
      - { series: splitkey_origin_voters, values: 3x60 }
      - { series: 'splitkey_consensus_is_voter{instance="a"}', values: 1x60 }
      - { series: 'splitkey_consensus_is_voter{instance="b"}', values: 1x60 }
      - { series: splitkey_origin_down_regions, values: 1x60 }
      - { series: 'splitkey_origin_responses_total{status="503"}', values: 0+1000x60 }
      - { series: 'splitkey_origin_refusals_total{reason="no_quorum"}', values: 0+100x60 }
      - { series: 'splitkey_origin_mac_failures_total{edge="edge-7"}', values: 0+1x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-1",outcome="cut"}', values: 0+10x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-1",outcome="claimed_sent"}', values: 0+990x60 }
      - { series: 'splitkey_origin_edge_cuts_downloads{edge="edge-1"}', values: 0x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-7",outcome="cut"}', values: 0+500x60 }
      - { series: 'splitkey_origin_edge_responses_total{edge="edge-7",outcome="claimed_sent"}', values: 0+500x60 }
      - { series: 'splitkey_origin_edge_cuts_downloads{edge="edge-7"}', values: 1x60 }
      - { series: 'splitkey_origin_edges{state="up"}', values: 200x60 }
      - { series: 'splitkey_origin_edges{state="down"}', values: 100x60 }
      - { series: splitkey_origin_missing_blobs, values: 1x60 }
      - { series: splitkey_edge_cache_disk_up, values: 0x60 }
      - { series: splitkey_edge_cache_write_errors_total, values: 0+1x60 }
      - { series: splitkey_edge_cache_corrupt_segments_total, values: 0x60 }
      - { series: splitkey_origin_certificate_expiry_timestamp_seconds, values: 86400x60 }
      - { series: splitkey_credential_expiry_timestamp_seconds, values: 86400x60 }
      - { series: splitkey_last_reload_successful, values: 0x60 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 1h
        exp_samples: [{ labels: "{}", value: 20 }]
    alert_rule_test:
      - alertname: SplitkeyOriginShareHigh
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: Origins send 10% of the delivered bytes. }

  - name: the loss of all origins, edges or DNS servers is critical
    interval: 1m
    input_series:
      - { series: splitkey_origin_voters, values: 1x40 stale }
      - { series: 'splitkey_origin_edges{state="up"}', values: 1x20 0x10 1x9 stale }
      - { series: 'splitkey_node_info{instance="a",role="steering"}', values: 1x5 stale }
      - { series: 'splitkey_ready{instance="a"}', values: 1x5 stale }
      - { series: 'splitkey_node_info{instance="b",role="steering"}', values: 1x60 }
      - { series: 'splitkey_ready{instance="b"}', values: 1x10 0x5 1x45 }
    promql_expr_test:
      - { expr: 'ALERTS{severity="critical"}', eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="SplitkeyNoDnsServer"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{alertname="SplitkeyNoEdge"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 45m
        exp_samples: [{ labels: '{alertname="SplitkeyNoOrigin"}', value: 1 }]

  - name: low space raises an alert, but a cache may fill most of its disk
    interval: 1m
    input_series:
      - { series: 'splitkey_disk_available_bytes{instance="o",kind="blobs",directory="/blobs"}', values: 10x60 }
      - { series: 'splitkey_disk_size_bytes{instance="o",kind="blobs",directory="/blobs"}', values: 100x60 }
      - { series: 'splitkey_disk_available_bytes{instance="o",kind="catalog",directory="/catalog"}', values: 50x60 }
      - { series: 'splitkey_disk_size_bytes{instance="o",kind="catalog",directory="/catalog"}', values: 100x60 }
      - { series: 'splitkey_disk_available_bytes{instance="e",kind="cache",directory="/cache"}', values: 5x60 }
      - { series: 'splitkey_disk_size_bytes{instance="e",kind="cache",directory="/cache"}', values: 100x60 }
      - { series: 'splitkey_disk_available_bytes{instance="b",kind="blobs",directory="/blobs"}', values: 10x60 }
      - { series: 'splitkey_disk_reclaimable_bytes{instance="b",kind="blobs",directory="/blobs"}', values: 80x60 }
      - { series: 'splitkey_disk_size_bytes{instance="b",kind="blobs",directory="/blobs"}', values: 100x60 }
      - { series: splitkey_origin_low_space_edges, values: 0x30 2x30 }
    alert_rule_test:
      - alertname: SplitkeyOriginDiskLow
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning, instance: o, kind: blobs, directory: /blobs }
            exp_annotations: { summary: /blobs on o has 10% free. }
      - { alertname: SplitkeyEdgeDiskLow, eval_time: 30m, exp_alerts: [] }
      - alertname: SplitkeyEdgeDiskLow
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: 2 edges have a nearly full cache disk; see `splitkey status`. }

  - name: a stopped job and an unchanged archive raise different alerts
    interval: 1m
    input_series:
      - { series: 'splitkey_origin_archive_publish_timestamp_seconds{archive="/fresh",instance="a"}', values: 0x60 }
      - { series: 'splitkey_origin_archive_publish_timestamp_seconds{archive="/fresh",instance="lagging"}', values: -864000x60 }
      - { series: 'splitkey_origin_archive_change_timestamp_seconds{archive="/fresh"}', values: 0x60 }
      - { series: 'splitkey_origin_archive_publish_timestamp_seconds{archive="/stopped"}', values: -860400x60 }
      - { series: 'splitkey_origin_archive_change_timestamp_seconds{archive="/stopped"}', values: -860400x60 }
      - { series: 'splitkey_origin_archive_publish_timestamp_seconds{archive="/quiet"}', values: 0x60 }
      - { series: 'splitkey_origin_archive_change_timestamp_seconds{archive="/quiet"}', values: -860400x60 }
      - { series: 'splitkey_origin_archive_publish_timestamp_seconds{archive="/frozen"}', values: -8640000x60 }
      - { series: 'splitkey_origin_archive_change_timestamp_seconds{archive="/frozen"}', values: -8640000x60 }
    alert_rule_test:
      - alertname: SplitkeyArchiveNotPublished
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning, archive: /stopped }
            exp_annotations: { summary: No publish of /stopped has succeeded for 10d 0h 0m 0s. }
      - alertname: SplitkeyArchiveUnchanged
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning, archive: /quiet }
            exp_annotations: { summary: "The job of /quiet runs, but has found no change for 10d 0h 0m 0s." }

  - name: a failing bucket is reported for each origin, and its damage once
    interval: 1m
    input_series:
      - { series: 'splitkey_origin_bucket_failing{instance="a"}', values: 1x30 }
      - { series: 'splitkey_origin_bucket_failing{instance="b"}', values: 1 0x29 }
      - { series: 'splitkey_origin_bucket_damaged_blobs{instance="a"}', values: 3x30 }
      - { series: 'splitkey_origin_bucket_damaged_blobs{instance="b"}', values: 3x30 }
    alert_rule_test:
      - alertname: SplitkeyBucketFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a cannot use the bucket, and serves only cached content." }
      - alertname: SplitkeyBucketDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 3 blobs are missing or wrong in the bucket; publish the source again. }
