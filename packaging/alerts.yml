# Prometheus alert rules. They expect the scrape job to be named "splitkey".
groups:
  - name: splitkey
    rules:
      # The origins' count includes edges that Prometheus cannot reach.
      - record: splitkey:delivered_bytes:rate10m
        expr: sum(rate(splitkey_origin_edge_bytes_total{kind=~"claimed|digest"}[10m]))

      - record: splitkey:origin_share:ratio_rate10m
        expr: sum(rate(splitkey_origin_sent_bytes_total[10m])) / splitkey:delivered_bytes:rate10m

      - alert: SplitkeyNoOrigin
        expr: absent(splitkey_origin_voters)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No origin answers scrapes, so clients probably cannot download; see `splitkey status`." }

      - alert: SplitkeyNoEdge
        expr: max(splitkey_origin_edges{state="up"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No edge is up, so clients cannot download; see `splitkey status`." }

      # It fires only at a site that has had a DNS server within the last day.
      - alert: SplitkeyNoDnsServer
        expr: count(last_over_time(splitkey_node_info{role="steering"}[1d])) unless count(splitkey_ready == 1 and on (instance) splitkey_node_info{role="steering"})
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No DNS server is ready, so clients cannot find an edge; see their /ready and /edges.json." }

      - alert: SplitkeyNodeDown
        expr: up{job="splitkey"} == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes." }

      - alert: SplitkeyNodeNotReady
        expr: splitkey_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is not ready; its /ready says why." }

      - alert: SplitkeyNoQuorum
        expr: splitkey_consensus_has_leader == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has no leader; see `splitkey origins list`." }

      - alert: SplitkeyNoSpareVoter
        expr: 2 * (sum(splitkey_consensus_is_voter) - 1) <= (max(splitkey_origin_voters) > 1)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "One more failure of an origin would stop the site; see `splitkey status`." }

      - alert: SplitkeyReadGroupSilent
        expr: splitkey_consensus_silent_read_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Publishing is blocked because no origin of a region answers; see docs/replication.md." }

      - alert: SplitkeyCatalogDiverged
        expr: splitkey_consensus_diverged == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} holds publishes that the cluster has lost; see docs/replication.md." }

      - alert: SplitkeyRefusals
        expr: sum by (reason) (rate(splitkey_origin_refusals_total[5m])) > 0.01 * scalar(sum(rate(splitkey_origin_responses_total[5m])))
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of requests are refused for the reason {{ $labels.reason }}." }

      - alert: SplitkeyMostRequestsRefused
        expr: sum(rate(splitkey_origin_responses_total{status="503"}[2m])) / sum(rate(splitkey_origin_responses_total[2m])) >= 0.9
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $value | humanizePercentage }} of the requests get 503; see `splitkey status`." }

      # While origins or edges send under 5 Mbps, handshakes and heartbeats dominate the share and burden no origin.
      - alert: SplitkeyOriginShareHigh
        expr: splitkey:origin_share:ratio_rate10m > 0.05 and splitkey:delivered_bytes:rate10m > 625e3 and sum(rate(splitkey_origin_sent_bytes_total[10m])) > 625e3
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "Origins send {{ $value | humanizePercentage }} of the delivered bytes." }

      - alert: SplitkeyMacFailures
        expr: sum by (edge) (increase(splitkey_origin_mac_failures_total[15m])) > 3
        labels: { severity: critical }
        annotations: { summary: "Clients of {{ $labels.edge }} report corrupt records." }

      - alert: SplitkeyEdgeCutsDownloads
        expr: max by (edge, region) (splitkey_origin_edge_cuts_downloads) == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.edge }} cuts downloads and has left DNS; see `splitkey status`." }

      - record: splitkey:cut_responses:ratio_rate10m
        expr: sum by (edge, region) (rate(splitkey_origin_edge_responses_total{outcome=~"cut|reset|stalled"}[10m])) / (sum by (edge, region) (rate(splitkey_origin_edge_responses_total[10m])) > 0.1)

      # Clients' aborts count too, so the edge must also stand out from the fleet.
      - alert: SplitkeyManyCutResponses
        expr: splitkey:cut_responses:ratio_rate10m > 0.1 + 2 * scalar(quantile(0.25, splitkey:cut_responses:ratio_rate10m))
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanizePercentage }} of the responses through {{ $labels.edge }} end early." }

      - alert: SplitkeyManyEdgesDown
        expr: min(splitkey_origin_edges{state="down"}) > 0.1 * max(splitkey_origin_edges{state="up"})
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} edges send no heartbeats." }

      - alert: SplitkeyRegionDown
        expr: min(splitkey_origin_down_regions) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} regions have no edge that is up; see `splitkey status`." }

      # Also a catch-up that makes no progress.
      - alert: SplitkeyMissingBlobs
        expr: splitkey_origin_missing_blobs > 0 and delta(splitkey_origin_missing_blobs[10m]) >= 0
        for: 15m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot repair {{ $value }} blobs." }

      - alert: SplitkeyBucketFailing
        expr: splitkey_origin_bucket_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot use the bucket, and serves only cached content." }

      - alert: SplitkeyBucketDamaged
        expr: max(splitkey_origin_bucket_damaged_blobs) > 0
        for: 15m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} blobs are missing or wrong in the bucket; publish the source again." }

      - alert: SplitkeyBucketCollectionStopped
        expr: max(splitkey_origin_bucket_collection_stopped) == 1
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Nothing is deleted from the bucket; see splitkey store status." }

      - alert: SplitkeyBucketCacheDiskFailed
        expr: splitkey_origin_bucket_cache_failed_disks > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot write to {{ $value }} cache disks." }

      # A bucket's cache counts as free, because it shrinks for other files.
      - alert: SplitkeyOriginDiskLow
        expr: (splitkey_disk_available_bytes + splitkey_disk_reclaimable_bytes or splitkey_disk_available_bytes{kind!="cache"} + 0) / splitkey_disk_size_bytes < 0.15
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.directory }} on {{ $labels.instance }} has {{ $value | humanizePercentage }} free." }

      # A cache is meant to fill its disk. The origins' count includes edges that Prometheus cannot reach.
      - alert: SplitkeyEdgeDiskLow
        expr: max(splitkey_origin_low_space_edges) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} edges have a nearly full cache disk; see `splitkey status`." }

      - record: splitkey:archive_publish_age:seconds
        expr: time() - max by (archive) (splitkey_origin_archive_publish_timestamp_seconds)

      # Set the 2 days to a few intervals of your jobs. After 30 days, an archive counts as frozen.
      - alert: SplitkeyArchiveNotPublished
        expr: splitkey:archive_publish_age:seconds > 2 * 86400 < 30 * 86400
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "No publish of {{ $labels.archive }} has succeeded for {{ $value | humanizeDuration }}." }

      - alert: SplitkeyArchiveUnchanged
        expr: time() - max by (archive) (splitkey_origin_archive_change_timestamp_seconds) > 7 * 86400 and splitkey:archive_publish_age:seconds <= 2 * 86400
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The job of {{ $labels.archive }} runs, but has found no change for {{ $value | humanizeDuration }}." }

      - alert: SplitkeyEdgeDiskDown
        expr: splitkey_edge_cache_disk_up == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} runs without its cache disk {{ $labels.directory }}." }

      - alert: SplitkeyEdgeDiskErrors
        expr: increase(splitkey_edge_cache_write_errors_total[1h]) + increase(splitkey_edge_cache_corrupt_segments_total[1h]) > 10 or increase(splitkey_edge_cache_read_timeouts_total[1h]) > 10
        labels: { severity: warning }
        annotations: { summary: "The cache disk of {{ $labels.instance }} is full or failing." }

      - alert: SplitkeyCertificateExpires
        expr: splitkey_origin_certificate_expiry_timestamp_seconds - time() < 10 * 86400
        labels: { severity: critical }
        annotations: { summary: "A site certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}." }

      # Lower the 30 days if a credential's lifetime is under 45 days.
      - alert: SplitkeyCredentialExpires
        expr: splitkey_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not renewed its credential; its log says why." }

      - alert: SplitkeyReloadFailed
        expr: splitkey_last_reload_successful == 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} could not reload, and may not restart either." }
