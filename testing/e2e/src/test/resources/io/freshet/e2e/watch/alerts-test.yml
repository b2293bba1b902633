# For promtool. ALERTS lists what fires, so each case also shows that nothing else does.
rule_files:
  - ../../../../../../../../../deploy/alerts.yml

tests:
  - name: a gateway that is cut off raises no alarm about the cluster
    interval: 1m
    input_series:
      - {series: 'freshet_controller_reachable{job="freshet",instance="a"}', values: 1+0x20}
      - {series: 'freshet_controller_reachable{job="freshet",instance="b"}', values: 0+0x20}
      - {series: 'freshet_view_lag_seconds{job="freshet",instance="a",view="v"}', values: 0.05+0x20}
      - {series: 'freshet_view_stalled{job="freshet",instance="a",view="v"}', values: 0+0x20}
      - {series: 'freshet_view_stalled{job="freshet",instance="b",view="v"}', values: 1+0x20}
      - {series: 'freshet_source_reachable{job="freshet",instance="a",source="s"}', values: 1+0x20}
      - {series: 'freshet_source_reachable{job="freshet",instance="b",source="s"}', values: 0+0x20}
      - {series: 'freshet_node_ready{job="freshet",instance="a",node="n"}', values: 1+0x20}
      - {series: 'freshet_node_ready{job="freshet",instance="b",node="n"}', values: 0+0x20}
      - {series: 'freshet_store_refused_deltas_total{job="freshet",node="n",reason="stale_token"}', values: 0+1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: each trouble raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="freshet"}', values: 0+0x20}
      - {series: 'freshet_controller_reachable{job="freshet"}', values: 0+0x20}
      - {series: 'freshet_view_lag_seconds{job="freshet",view="behind"}', values: 3+0x20}
      - {series: 'freshet_view_stalled{job="freshet",view="filling"}', values: 1+0x20}
      - {series: 'freshet_view_failing{job="freshet",view="failing"}', values: 1+0x20}
      - {series: 'freshet_sink_stalled{job="freshet",sink="s"}', values: 1+0x20}
      - {series: 'freshet_source_reachable{job="freshet",source="s"}', values: 0+0x20}
      - {series: 'freshet_replica_lag_seconds{job="freshet",source="s",node="r"}', values: 30+0x20}
      - {series: 'freshet_postgres_stopped{job="freshet",source="p"}', values: 1+0x20}
      - {series: 'freshet_mysql_stopped{job="freshet",source="m"}', values: 1+0x20}
      - {series: 'freshet_kafka_stopped{job="freshet",source="k"}', values: 1+0x20}
      - {series: 'freshet_kafka_bad_records_total{job="freshet",source="k"}', values: 0+1x20}
      - {series: 'freshet_postgres_slot_bytes{job="freshet",source="p"}', values: 5000000000+0x20}
      - {series: 'freshet_node_ready{job="freshet",node="n"}', values: 0+0x20}
      - {series: 'freshet_node_leader{job="freshet",group="store 1",node="n"}', values: 0+0x20}
      - {series: 'freshet_group_has_standby{job="freshet",group="1"}', values: 0+0x20}
      - {series: 'freshet_node_heap_bytes{job="freshet",node="n"}', values: 90+0x20}
      - {series: 'freshet_node_heap_max_bytes{job="freshet",node="n"}', values: 100+0x20}
      - {series: 'freshet_store_refused_deltas_total{job="freshet",node="n",reason="negative_count"}', values: 0+1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FreshetGatewayDown"}', value: 1}
          - {labels: '{alertname="FreshetControllerUnreachable"}', value: 1}
          - {labels: '{alertname="FreshetViewsBehind"}', value: 1}
          - {labels: '{alertname="FreshetViewFailing"}', value: 1}
          - {labels: '{alertname="FreshetViewsNotAnswering"}', value: 1}
          - {labels: '{alertname="FreshetSinkStalled"}', value: 1}
          - {labels: '{alertname="FreshetSourceUnreachable"}', value: 1}
          - {labels: '{alertname="FreshetReplicaBehind"}', value: 1}
          - {labels: '{alertname="FreshetNodeNotReady"}', value: 1}
          - {labels: '{alertname="FreshetNoLeader"}', value: 1}
          - {labels: '{alertname="FreshetNoStandby"}', value: 1}
          - {labels: '{alertname="FreshetHeapNearlyFull"}', value: 1}
          - {labels: '{alertname="FreshetBadDelta"}', value: 1}
          - {labels: '{alertname="FreshetPostgresSourceStopped"}', value: 1}
          - {labels: '{alertname="FreshetMysqlSourceStopped"}', value: 1}
          - {labels: '{alertname="FreshetKafkaSourceStopped"}', value: 1}
          - {labels: '{alertname="FreshetBadRecords"}', value: 1}
          - {labels: '{alertname="FreshetSlotHoldsLog"}', value: 1}

  - name: a backup is too old after a day and two hours
    interval: 1m
    input_series:
      - {series: 'freshet_last_backup_timestamp_seconds{job="freshet",instance="a"}', values: 3600+0x1800}
      - {series: 'freshet_last_backup_timestamp_seconds{job="freshet",instance="cut off"}', values: 0+0x1800}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 26h55m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 28h5m
        exp_samples:
          - {labels: '{alertname="FreshetBackupTooOld"}', value: 1}
