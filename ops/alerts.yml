# Scrape each node's admin port as the job `quietmeter`. docs/recover.md has a section for each alert.
groups:
  - name: quietmeter
    rules:
      - alert: NodeDown
        expr: >-
          up{job="quietmeter"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/recover.md#nodedown
      - alert: NodeNotReady
        expr: >-
          quietmeter_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but has not caught up"
          runbook: docs/recover.md#nodenotready
      - alert: NoGatewayServes
        expr: >-
          absent(quietmeter_ready == 1 and on (instance) quietmeter_info{role="gateway"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway is ready, so no call is served"
          runbook: docs/recover.md#nogatewayserves
      - alert: ShardsRefusing
        expr: >-
          max(quietmeter_ledger_store_refusing * quietmeter_ledger_leader) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some shards have no majority and refuse calls"
          runbook: docs/recover.md#shardsrefusing
      - alert: ShardsDegraded
        expr: >-
          max(quietmeter_ledger_store_degraded * quietmeter_ledger_leader) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One more fault could stop some shards"
          runbook: docs/recover.md#shardsdegraded
      - alert: RegionHasNoHome
        expr: >-
          max(quietmeter_ledger_regions_without_home * quietmeter_ledger_leader) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A region has lost its home, so its calls wait for far regions"
          runbook: docs/recover.md#regionhasnohome
      - alert: LedgerHasNoLeader
        expr: >-
          absent(quietmeter_ledger_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger takes no deposits, and no node can start"
          runbook: docs/recover.md#ledgerhasnoleader
      - alert: GatewayBehind
        expr: >-
          quietmeter_gateway_root_height < scalar(max(quietmeter_ledger_root_height offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks a root that is over a minute old"
          runbook: docs/recover.md#gatewaybehind
      - alert: GatewayLacksGeneration
        expr: >-
          quietmeter_gateway_generation < scalar(max(quietmeter_ledger_generation))
          or quietmeter_gateway_newest_seed < scalar(max(quietmeter_ledger_generation))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not followed a rotation of the refund key"
          runbook: docs/recover.md#gatewaylacksgeneration
      - alert: CallsRefused
        expr: >-
          sum by (instance, code) (rate(quietmeter_gateway_refusals_total{code=~"overloaded|shard_unavailable"}[5m]))
          > on (instance) group_left 0.001 * rate(quietmeter_gateway_admissions_total[5m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses calls as {{ $labels.code }}"
          runbook: docs/recover.md#callsrefused
      - alert: SlowSync
        expr: >-
          histogram_quantile(0.99, rate(quietmeter_store_sync_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow"
          runbook: docs/recover.md#slowsync
      - alert: DiskDamaged
        expr: >-
          increase(quietmeter_store_damage_total[1h]) + increase(quietmeter_store_disk_failures_total[1h]) > 0
          or increase(quietmeter_ledger_damage_total[1h]) > 0
          or quietmeter_ledger_disputed == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} lost data or failed a write"
          runbook: docs/recover.md#diskdamaged
      - alert: DiskKeepsFailing
        expr: >-
          increase(quietmeter_store_damage_total[7d]) + increase(quietmeter_store_disk_failures_total[7d]) > 2.5
          or increase(quietmeter_ledger_damage_total[7d]) > 2.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage three times or more in a week"
          runbook: docs/recover.md#diskkeepsfailing
      - alert: DiskFilling
        expr: >-
          quietmeter_store_disk_free_bytes < 0.15 * quietmeter_store_disk_size_bytes
          or predict_linear(quietmeter_store_disk_free_bytes[2d], 14 * 86400) < 0
          and quietmeter_store_disk_free_bytes < 0.5 * quietmeter_store_disk_size_bytes
          or quietmeter_store_disk_shortage == 1
          or quietmeter_ledger_disk_free_bytes < 0.15 * quietmeter_ledger_disk_size_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is running out of room"
          runbook: docs/recover.md#diskfilling
      - alert: DiskFull
        expr: >-
          quietmeter_store_disk_shortage >= 2 or quietmeter_ledger_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new claims for lack of room"
          runbook: docs/recover.md#diskfull
      - alert: BackendDown
        expr: >-
          quietmeter_gateway_backend_up == 0 or quietmeter_gateway_backend_key_refused == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the backend {{ $labels.backend }} of pool {{ $labels.pool }}"
          runbook: docs/recover.md#backenddown
      - alert: PricesDiffer
        expr: >-
          min(quietmeter_gateway_prices_id) != max(quietmeter_gateway_prices_id)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateways have different prices"
          runbook: docs/recover.md#pricesdiffer
      - alert: GatewaysUnlinked
        expr: >-
          quietmeter_gateway_unlinked_gateways > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot pass a resumed answer on from every gateway"
          runbook: docs/recover.md#gatewaysunlinked
      - alert: CannotPark
        expr: >-
          avg_over_time(quietmeter_gateway_cannot_park[5m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep undelivered answers on its disk"
          runbook: docs/recover.md#cannotpark
      - alert: PaidCallsCut
        expr: >-
          increase(quietmeter_gateway_evictions_total{paid="true"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cut paid calls short for lack of memory"
          runbook: docs/recover.md#paidcallscut
      - alert: ChargesEstimated
        expr: >-
          sum(rate(quietmeter_gateway_calls_total{basis=~"failed|estimated|overrun|misconfigured|units_.*"}[15m]))
          > 0.1 * sum(rate(quietmeter_gateway_calls_total{basis!="built_in"}[15m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of calls are not charged by reported usage"
          runbook: docs/recover.md#chargesestimated
      - alert: ChoicesMiscounted
        expr: >-
          sum(increase(quietmeter_gateway_calls_total{basis="miscounted"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A backend's counts contradict its model's choice_counts"
          runbook: docs/recover.md#choicesmiscounted
      - alert: ChargesCapped
        expr: >-
          sum(increase(quietmeter_gateway_capped_charges_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Calls cost more than their reserve"
          runbook: docs/recover.md#chargescapped
      - alert: RelayLacksGateways
        expr: >-
          quietmeter_relay_gateways_reached < quietmeter_relay_gateways
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} cannot use all its gateways"
          runbook: docs/recover.md#relaylacksgateways
      - alert: RelayIsBehind
        expr: >-
          avg_over_time(quietmeter_relay_event_wait_seconds[5m]) > 0.03
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} is short of time for its streams"
          runbook: docs/recover.md#relayisbehind
      - alert: ReloadFailed
        expr: >-
          quietmeter_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read its new {{ $labels.file }}"
          runbook: docs/recover.md#reloadfailed
      - alert: CertificateExpiring
        expr: >-
          quietmeter_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under 30 days left"
          runbook: docs/recover.md#certificateexpiring
      - alert: PublicCertificateExpiring
        expr: >-
          quietmeter_public_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The public certificate of {{ $labels.instance }} has under 14 days left"
          runbook: docs/recover.md#publiccertificateexpiring
      - alert: BillingCertificateExpiring
        expr: >-
          max(quietmeter_ledger_billing_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Billing's certificate has under 30 days left"
          runbook: docs/recover.md#billingcertificateexpiring
      - alert: CertificateRevoked
        expr: >-
          quietmeter_certificate_revoked == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs with a revoked certificate"
          runbook: docs/recover.md#certificaterevoked
      - alert: AuditFailed
        expr: >-
          max(quietmeter_ledger_audit_failed * quietmeter_ledger_leader) > 0
        labels: {severity: critical}
        annotations:
          summary: "More was charged and paid out than deposited, or redeemed than paid out"
          runbook: docs/recover.md#auditfailed
      - alert: LedgerAwaitsKeepers
        expr: >-
          max(quietmeter_ledger_awaits_keepers * quietmeter_ledger_leader) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Deposits and payouts wait for the ledger's keepers"
          runbook: docs/recover.md#ledgerawaitskeepers
      - alert: PayoutsPaused
        expr: >-
          max(quietmeter_ledger_payouts_paused * quietmeter_ledger_leader) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Payouts are paused since a restore or a reopening"
          runbook: docs/recover.md#payoutspaused
      - alert: PaymentsOwed
        expr: >-
          quietmeter_billing_owed > 0
        labels: {severity: warning}
        annotations:
          summary: "A customer has paid in stablecoin and got no credit"
          runbook: docs/recover.md#paymentsowed
      - alert: OrdersStuck
        expr: >-
          quietmeter_billing_stuck > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Orders that may have been paid cannot be finished at {{ $labels.instance }}"
          runbook: docs/recover.md#ordersstuck
      - alert: PaymentsHindered
        expr: >-
          quietmeter_billing_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the {{ $labels.need }}, which payments need"
          runbook: docs/recover.md#paymentshindered
      - alert: AuditOverdue
        expr: >-
          max(quietmeter_ledger_audit_age_seconds * quietmeter_ledger_leader) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "No audit has finished for two days"
          runbook: docs/recover.md#auditoverdue
      - alert: BackupOld
        expr: >-
          max(quietmeter_ledger_backup_age_seconds * quietmeter_ledger_leader) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The ledger has not been backed up for two days"
          runbook: docs/recover.md#backupold
