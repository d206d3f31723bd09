# Each case lists every alert that fires, so a rule that fires wrongly fails too.
rule_files: [../../../ops/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster is quiet, until its last gateway stops being ready or vanishes
    interval: 1m
    input_series:
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x40}
      - {series: 'quietmeter_ready{instance="l"}', values: 1x40}
      - {series: 'quietmeter_info{instance="l",role="ledger"}', values: 1x40}
      - {series: 'quietmeter_ready{instance="g"}', values: 1x10 0x5 1x5 stale}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x22 stale}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 13m, exp_samples: [{labels: '{alertname="NoGatewayServes"}', value: 1}]}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 30m, exp_samples: [{labels: '{alertname="NoGatewayServes"}', value: 1}]}

  - name: a home that returns after its ten minutes raises nothing, and one that stays away does
    interval: 1m
    input_series:
      - {series: 'quietmeter_ready{instance="g"}', values: 1x50}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x50}
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x50}
      - {series: 'quietmeter_ledger_regions_without_home{instance="l"}', values: 1x12 0x10 1x26}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: []}
      - {expr: *firing, eval_time: 45m, exp_samples: [{labels: '{alertname="RegionHasNoHome"}', value: 1}]}

  - name: slow troubles
    interval: 1m
    input_series:
      - {series: 'quietmeter_ready{instance="g"}', values: 1x120}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x120}
      - {series: 'quietmeter_gateway_prices_id{instance="g"}', values: 7x120}
      - {series: 'quietmeter_gateway_cannot_park{instance="g"}', values: 0x10 1 0x10 1x100}
      - {series: 'quietmeter_gateway_prices_id{instance="h"}', values: 7x20 8x100}
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x120}
      - {series: 'quietmeter_ledger_audit_failed{instance="l"}', values: 0x20 1x100}
      - {series: 'quietmeter_ledger_awaits_keepers{instance="l"}', values: 0x20 1x100}
      - {series: 'quietmeter_ledger_payouts_paused{instance="l"}', values: 0x20 1x100}
      - {series: 'quietmeter_ledger_audit_age_seconds{instance="l"}', values: 171000+60x120}
      - {series: 'quietmeter_ledger_backup_age_seconds{instance="l"}', values: 171000+60x120}
      # A node that has been drained, and still shows what it last knew.
      - {series: 'quietmeter_ledger_leader{instance="old"}', values: 0x120}
      - {series: 'quietmeter_ledger_audit_failed{instance="old"}', values: 1x120}
      - {series: 'quietmeter_store_damage_total{instance="s"}', values: 0x20 1x5 2x5 3x90}
      - {series: 'quietmeter_store_disk_failures_total{instance="s"}', values: 0x120}
      - {series: 'quietmeter_certificate_revoked{instance="g"}', values: 0x20 1x100}
      # Time begins at 0, so these come within their days of warning after half an hour.
      - {series: 'quietmeter_certificate_expiry_timestamp_seconds{instance="g"}', values: 2593800x120}
      - {series: 'quietmeter_public_certificate_expiry_timestamp_seconds{instance="g"}', values: 1211400x120}
      - {series: 'quietmeter_ledger_billing_certificate_expiry_timestamp_seconds{instance="l"}', values: 2593800x120}
      - {series: 'quietmeter_ledger_billing_certificate_expiry_timestamp_seconds{instance="old"}', values: 5x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="AuditFailed"}', value: 1}
          - {labels: '{alertname="AuditOverdue"}', value: 1}
          - {labels: '{alertname="BackupOld"}', value: 1}
          - {labels: '{alertname="BillingCertificateExpiring"}', value: 1}
          - {labels: '{alertname="CannotPark"}', value: 1}
          - {labels: '{alertname="CertificateExpiring"}', value: 1}
          - {labels: '{alertname="CertificateRevoked"}', value: 1}
          - {labels: '{alertname="DiskKeepsFailing"}', value: 1}
          - {labels: '{alertname="LedgerAwaitsKeepers"}', value: 1}
          - {labels: '{alertname="PayoutsPaused"}', value: 1}
          - {labels: '{alertname="PricesDiffer"}', value: 1}
          - {labels: '{alertname="PublicCertificateExpiring"}', value: 1}

  - name: built-in calls do not hide that a fifth of the paid ones are estimated
    interval: 1m
    input_series:
      - {series: 'quietmeter_gateway_calls_total{basis="estimated"}', values: 0+20x60}
      - {series: 'quietmeter_gateway_calls_total{basis="reported"}', values: 0+80x60}
      - {series: 'quietmeter_gateway_calls_total{basis="built_in"}', values: 0+900x60}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname="ChargesEstimated"})', eval_time: 40m, exp_samples: [{value: 1}]}

  - name: after a rotation, one gateway has not heard of it and another lacks its seed
    interval: 1m
    input_series:
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x20}
      - {series: 'quietmeter_ready{instance="g"}', values: 1x20}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x20}
      - {series: 'quietmeter_ledger_generation{instance="l"}', values: 0x5 1x15}
      - {series: 'quietmeter_gateway_generation{instance="g"}', values: 0x10 1x10}
      - {series: 'quietmeter_gateway_newest_seed{instance="g"}', values: 1x20}
      - {series: 'quietmeter_gateway_generation{instance="h"}', values: 0x5 1x15}
      - {series: 'quietmeter_gateway_newest_seed{instance="h"}', values: 0x10 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 9m, exp_samples: [{labels: '{alertname="GatewayLacksGeneration"}', value: 2}]}
      - {expr: *firing, eval_time: 15m, exp_samples: []}

  - name: a payment that bought nothing is raised at once, and until it has been returned
    interval: 1m
    input_series:
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x200}
      - {series: 'quietmeter_ready{instance="g"}', values: 1x200}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x200}
      - {series: 'quietmeter_billing_under_way{instance="b"}', values: 1x200}
      - {series: 'quietmeter_billing_owed{instance="b"}', values: 0x9 1x170 0x19}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 10m, exp_samples: &owed [{labels: '{alertname="PaymentsOwed"}', value: 1}]}
      - {expr: *firing, eval_time: 180m, exp_samples: *owed}
      - {expr: *firing, eval_time: 181m, exp_samples: []}

  - name: an order that waits is raised, and so is what hinders payments
    interval: 1m
    input_series:
      - {series: 'quietmeter_ledger_leader{instance="l"}', values: 1x40}
      - {series: 'quietmeter_ready{instance="g"}', values: 1x40}
      - {series: 'quietmeter_info{instance="g",role="gateway"}', values: 1x40}
      - {series: 'quietmeter_billing_stuck{instance="b"}', values: 0x9 1x20 0x9}
      - {series: 'quietmeter_billing_failing{instance="b",need="chain"}', values: 0x9 1x20 0x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OrdersStuck"}', value: 1}
          - {labels: '{alertname="PaymentsHindered"}', value: 1}
      - {expr: *firing, eval_time: 35m, exp_samples: []}
