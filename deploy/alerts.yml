# Each gateway reports the whole cluster, and one that is cut off reports it as silent. So these rules go by the gateway
# with the best news. Give each cluster a job of its own, with a name that starts with "freshet".
groups:
  - name: freshet
    rules:
      - alert: FreshetGatewayDown
        expr: up{job=~"freshet.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} can't be scraped"
          description: "Check that it runs, and that the user and password in Prometheus's configuration are right."

      - alert: FreshetControllerUnreachable
        expr: max by (job) (freshet_controller_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches the controller, so every view stands still"
          description: "Two of its three voters must be up. Run freshet status, and start those that are down."

      - alert: FreshetViewsBehind
        expr: count by (job) (min by (job, view) (freshet_view_lag_seconds) > 2)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} views are over 2 s behind"
          description: "Their rows are right, but old. The console, or freshet.views, says what they wait for."

      - alert: FreshetViewsNotAnswering
        expr: count by (job) (max by (job, view) (freshet_view_stalled) unless on (job, view) freshet_view_lag_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} views have had no frontier for 10 minutes, so reads of them wait"
          description: "They are filling, or their store doesn't answer. The console says which."

      - alert: FreshetSinkStalled
        expr: min by (job, sink) (freshet_sink_stalled) == 1 unless on (job, sink) freshet_sink_stopped == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The target of sink {{ $labels.sink }} has not been current for 5 minutes"
          description: "The console, or freshet.sinks, says what it waits for."

      - alert: FreshetViewFailing
        expr: max by (job, view) (freshet_view_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The query of {{ $labels.view }} fails, so its readers get an error"
          description: "Read the view: the error names the row. It recovers when the row is mended."

      - alert: FreshetSourceUnreachable
        expr: max by (job, source) (freshet_source_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} has no primary that the cluster hears"
          description: "Views over it stand still. Check its nodes, and the network between them and the controller."

      - alert: FreshetReplicaBehind
        expr: min by (job, source, node) (freshet_replica_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.node }} is {{ $value | humanizeDuration }} behind"
          description: "Views stall if the other replicas of {{ $labels.source }} fall behind too. Check its CPU and disk."

      - alert: FreshetPostgresSourceStopped
        expr: max by (job, source) (freshet_postgres_stopped) == 1
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} will not go on until an operator acts"
          description: "The console, or waiting_for in freshet.sources, says why and what to do."

      - alert: FreshetMysqlSourceStopped
        expr: max by (job, source) (freshet_mysql_stopped) == 1
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} will not go on until an operator acts"
          description: "The console, or waiting_for in freshet.sources, says why and what to do."

      - alert: FreshetKafkaSourceStopped
        expr: max by (job, source) (freshet_kafka_stopped) == 1
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} will not go on until an operator acts"
          description: "The console, or waiting_for in freshet.sources, says why and what to do."

      - alert: FreshetBadRecords
        expr: sum by (job, source) (increase(freshet_kafka_bad_records_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} has records that it can't read"
          description: "Each is in its table's table of errors, with the reason."

      - alert: FreshetSlotHoldsLog
        expr: max by (job, source) (freshet_postgres_slot_bytes) > 4e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slot of {{ $labels.source }} holds back {{ $value | humanize }}B of PostgreSQL's log"
          description: "It can fill that server's disk. Mend what the source waits for, or drop the source."

      - alert: FreshetNodeNotReady
        expr: max by (job, node) (freshet_node_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down, or has not caught up"
          description: "Its group may not survive another failure. Read its log, then start or replace it."

      - alert: FreshetNoLeader
        expr: max by (job, group) (freshet_node_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The replicated group {{ $labels.group }} has no leader"
          description: "Run freshet status: it says which voters are down, and whom the others wait for."

      - alert: FreshetNoStandby
        expr: count by (job) (max by (job, group) (freshet_group_has_standby) == 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups of views have no standby"
          description: "Losing a worker would stall them until they are rebuilt. Start or add workers."

      - alert: FreshetHeapNearlyFull
        expr: max by (job, node) (min_over_time(freshet_node_heap_bytes[5m]) / freshet_node_heap_max_bytes) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps {{ $value | humanizePercentage }} of its heap in use"
          description: "Give it more memory or, if it is a worker, add workers."

      - alert: FreshetBadDelta
        expr: max by (job, node) (increase(freshet_store_refused_deltas_total{reason=~"negative_count|off_schedule"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refused a delta that didn't fit its view"
          description: "No client saw it, and the view is recomputed. It is a bug: report it with that node's log."

      - alert: FreshetExpiryLate
        expr: max by (job) (freshet_expiry_behind_seconds) > 600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Rows expire {{ $value | humanizeDuration }} late"
          description: "The clocks have leapt, or all machines were off. If the clocks are right, run freshet accept-time."

      - alert: FreshetBackupTooOld
        expr: time() - max by (job) (freshet_last_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup has been finished for over 26 hours"
          description: "See why freshet backup fails, or schedule it with --every."
