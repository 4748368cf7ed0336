# Prometheus alert rules. They expect the three nodes of a group, or all slots of a fleet, to share one `job` that starts
# with "ftnat". A fleet's targets need the label `fleet`, since an empty slot does not answer.
groups:
  - name: ftnat
    rules:
      - alert: FtnatNotServing
        expr: >-
          max by (job, shard) (ftnat_forwarding) == 0 or max by (job) (up{job=~"ftnat.*"}) == 0
          or (max by (job, shard) (last_over_time(ftnat_forwarding{shard!=""}[15m])) unless on (job, shard) ftnat_forwarding)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ or $labels.shard $labels.job }} forwards traffic. `ftnat status` gives the reason."
      - alert: FtnatNodeDown
        expr: up{job=~"ftnat.*", fleet=""} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FtnatDegraded
        expr: min by (job, shard) (ftnat_protected) == 0 and max by (job, shard) (ftnat_forwarding) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.shard $labels.job }} is not protected, so one more failure may stop it or lose data. See ftnat status."
      - alert: FtnatRecovered
        expr: time() - max by (job, shard) (ftnat_last_recovery_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.shard $labels.job }} lost its quorum and has recovered. Its last changes may be lost."
      - alert: FtnatRecoveringRepeatedly
        expr: >-
          max by (job, shard) (ftnat_consecutive_automatic_recoveries) > 2
          and time() - max by (job, shard) (ftnat_last_recovery_timestamp_seconds) < 900
        labels: {severity: critical}
        annotations:
          summary: "{{ or $labels.shard $labels.job }} keeps losing its quorum, and waits longer before each recovery."
      - alert: FtnatNodeLate
        expr: quantile_over_time(0.5, ftnat_health[5m]) < 3 and ftnat_forwarding == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The links or threads of {{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} are often late, so traffic avoids it."
      - alert: FtnatPoolNearlyFull
        expr: max by (job, shard) (last_over_time(ftnat_pool_used_blocks[2m]) / last_over_time(ftnat_pool_blocks[2m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 90% of the port blocks of {{ or $labels.shard $labels.job }} are in use. Add external prefixes."
      - alert: FtnatNamedPoolNearlyFull
        expr: >-
          max by (job, shard, pool) (last_over_time(ftnat_named_pool_used_blocks[2m]) / last_over_time(ftnat_named_pool_blocks[2m])) > 0.9
          and on (job, shard) last_over_time(ftnat_named_pool_blocks{pool!="default"}[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 90% of the port blocks of pool {{ $labels.pool }} of {{ or $labels.shard $labels.job }} are in use."
      - alert: FtnatTableNearlyFull
        expr: max by (job, shard) (ftnat_table_entries / ftnat_table_capacity) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The connection table of {{ or $labels.shard $labels.job }} is over 90% full. Raise nat.max_connections."
      - alert: FtnatNat64TableNearlyFull
        expr: >-
          max by (job, shard) (last_over_time(ftnat_nat64_subscribers[2m]) / last_over_time(ftnat_nat64_max_subscribers[2m])) > 0.85
          or max by (job, shard) (last_over_time(ftnat_nat64_hosts[2m]) / last_over_time(ftnat_nat64_max_hosts[2m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A NAT64 table of {{ or $labels.shard $labels.job }} is nearly full. Raise nat64.max_subscribers or nat64.max_hosts."
      - alert: FtnatCapacityDrops
        expr: >-
          rate(ftnat_dropped_packets_total{reason=~"pool_exhausted|address_exhausted|table_full|nat64_table_full|inbound_limit|overload|receive_overflow|log_full|hold_queue_full|disk_wait"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} drops packets: {{ $labels.reason }}."
      - alert: FtnatRowsDiffer
        expr: increase(ftnat_differing_rows_total[15m]) > 0 or increase(ftnat_state_divergences_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The state of {{ $labels.instance }} has differed from the log or from a peer's: a memory error or a bug."
      - alert: FtnatDiskFailing
        expr: ftnat_disk_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} cannot write its snapshots or its log."
      - alert: FtnatConfigMismatch
        expr: ftnat_config_mismatch == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The file of {{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} differs from the rules in force. See `ftnat status` there."
      - alert: FtnatAuditIncomplete
        expr: ftnat_audit_gaps > 0 or rate(ftnat_audit_write_errors_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The audit trail on {{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} has a gap or cannot be written."
      - alert: FtnatConnectionRecordsLost
        expr: >
          increase(ftnat_connection_records_dropped_total[5m]) > 0 or increase(ftnat_connection_records_write_errors_total[5m]) > 0
          or increase(ftnat_connection_records_read_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} is too slow or too full for its connection records, or has a damaged file of them."
      - alert: FtnatConnectionRecordsRemovedEarly
        expr: increase(ftnat_connection_records_removed_early_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} removes connection records before their retention ends. Raise max_connection_records_mb, or free its disk."
      - alert: FtnatConnectionRecordsMissing
        expr: >
          ftnat_connection_records_start_timestamp_seconds
          - on (job, shard) group_left min by (job, shard) (ftnat_connection_records_start_timestamp_seconds > 0) > 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} lacks the oldest connection records of its group. Copy them from another node."
      - alert: FtnatClockWrong
        expr: abs(ftnat_wall_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} differs from those of its peers."
      - alert: FtnatIpfixFailing
        expr: rate(ftnat_ipfix_errors_total[2m]) > 0 or rate(ftnat_ipfix_dropped_events_total[5m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} cannot deliver events to an IPFIX collector."
      - alert: FtnatSyslogFailing
        expr: rate(ftnat_syslog_errors_total[2m]) > 0 or rate(ftnat_syslog_dropped_events_total[5m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.shard }} ({{ . }}){{ end }} cannot deliver events to a syslog collector."
