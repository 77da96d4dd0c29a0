# promtool test rules alerts_test.yml. Each case has a time at which its alert is quiet, and one at which it fires.
rule_files:
  - alerts.yml

tests:
  - name: a stale interval fires once for all coordinators
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="stale"}'
        values: 0 0 1
      - series: 'hushgrid_problem{job="hushgrid", instance="b", code="stale"}'
        values: 0 0 1
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridIntervalStale}
      - eval_time: 2m
        alertname: HushgridIntervalStale
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: The newest interval is stale, and devices hold their previous setpoints. The console says why.

  - name: any excess over the grid's limit fires at once
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="over_limit"}'
        values: 0 0 1
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridOverLimit}
      - eval_time: 2m
        alertname: HushgridOverLimit
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: The schedule is beyond the grid connection's limit, or an island must shed load. The console says by how much.

  - name: one coordinator that meets conflicting directories is enough
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="directory_conflict"}'
        values: 0 0 1
      - series: 'hushgrid_problem{job="hushgrid", instance="b", code="directory_conflict"}'
        values: 0 0 0
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridDirectoryConflict}
      - eval_time: 2m
        alertname: HushgridDirectoryConflict
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: The authority has signed directories that conflict, so a revocation may not be in force. It must recover.

  - name: a record is overdue only when no coordinator has it
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="overdue"}'
        values: 1 1 1
      - series: 'hushgrid_problem{job="hushgrid", instance="b", code="overdue"}'
        values: 0 0 1
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridRecordOverdue}
      - eval_time: 2m
        alertname: HushgridRecordOverdue
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: An interval's deadline has passed without any record.

  - name: slow delivery counts though the commit was quick
    interval: 1m
    input_series:
      - series: 'hushgrid_deadline_seconds{job="hushgrid", instance="a"}'
        values: 240x2
      - series: 'hushgrid_commit_seconds{job="hushgrid", instance="a"}'
        values: 5x2
      - series: 'hushgrid_clearing_seconds{job="hushgrid", instance="a"}'
        values: 6 119 130
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridClearingNearDeadline}
      - eval_time: 2m
        alertname: HushgridClearingNearDeadline
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: The newest interval took more than half the time allowed.

  - name: ordinary churn is not low participation
    interval: 1m
    input_series:
      - series: 'hushgrid_homes_enrolled{job="hushgrid", instance="a"}'
        values: 1000x40
      - series: 'hushgrid_homes_left_out{job="hushgrid", instance="a"}'
        values: 20x20 300x20
    alert_rule_test:
      - {eval_time: 20m, alertname: HushgridParticipationLow}
      - eval_time: 35m
        alertname: HushgridParticipationLow
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: More than 5% of homes are being left out, and their load is unscheduled.

  - name: a lost record fires at once
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="ledger_diverged"}'
        values: 0 1
    alert_rule_test:
      - {eval_time: 0m, alertname: HushgridLedgerDiverged}
      - eval_time: 1m
        alertname: HushgridLedgerDiverged
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid, instance: a, code: ledger_diverged}
            exp_annotations:
              summary: The ledger has lost or changed a record that was committed.

  - name: a damaged ledger
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="ledger_damaged"}'
        values: 0 1
    alert_rule_test:
      - {eval_time: 0m, alertname: HushgridLedgerDamaged}
      - eval_time: 1m
        alertname: HushgridLedgerDamaged
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: The ledger holds a damaged record, and has no intact copy to mend it from. Restore a backup.

  - name: a copy that was set aside
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="ledger_replica"}'
        values: 0 1
    alert_rule_test:
      - {eval_time: 0m, alertname: HushgridLedgerReplica}
      - eval_time: 1m
        alertname: HushgridLedgerReplica
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: A copy of the ledger was set aside as damaged, or a member can't catch up or is nearly full. The console says which.

  - name: no leader, even when every console is down
    interval: 1m
    input_series:
      - series: 'up{job="hushgrid", instance="a"}'
        values: 1x3 0x5
      - series: 'hushgrid_leading{job="hushgrid", instance="a"}'
        values: 1x3 stale
    alert_rule_test:
      - {eval_time: 3m, alertname: HushgridNoLeader}
      - eval_time: 6m
        alertname: HushgridNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid}
            exp_annotations:
              summary: No coordinator is known to lead, so nothing is being cleared.

  - name: a blip of the ledger is forgiven
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="ledger_unreachable"}'
        values: 0 1 0 1 1 1
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridLedgerUnreachable}
      - eval_time: 5m
        alertname: HushgridLedgerUnreachable
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid, instance: a, code: ledger_unreachable}
            exp_annotations:
              summary: This coordinator's console can't read the ledger.

  - name: a stuck coordinator whose console answers
    interval: 1m
    input_series:
      - series: 'up{job="hushgrid", instance="a"}'
        values: 1x5
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="coordinator_silent"}'
        values: 0 0 0 1 1 1
    alert_rule_test:
      - {eval_time: 2m, alertname: HushgridCoordinatorDown}
      - eval_time: 5m
        alertname: HushgridCoordinatorDown
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid, instance: a, code: coordinator_silent}
            exp_annotations:
              summary: This coordinator is down, stuck or unable to work.

  - name: only the leader's view of the hosts counts
    interval: 1m
    input_series:
      - series: 'hushgrid_leading{job="hushgrid", instance="a"}'
        values: 1x40
      - series: 'hushgrid_leading{job="hushgrid", instance="b"}'
        values: 0x40
      - series: 'hushgrid_hosts{job="hushgrid", instance="a", state="up"}'
        values: 30x40
      - series: 'hushgrid_hosts{job="hushgrid", instance="a", state="slow"}'
        values: 0x20 2x20
      - series: 'hushgrid_hosts{job="hushgrid", instance="b", state="gone"}'
        values: 5x40
    alert_rule_test:
      - {eval_time: 20m, alertname: HushgridHostsMissing}
      - eval_time: 40m
        alertname: HushgridHostsMissing
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: The leader has seen hosts that are slow or gone for a quarter of an hour.

  - name: a steady flow of dropped messages
    interval: 1m
    input_series:
      - series: 'hushgrid_dropped_messages_total{job="hushgrid", instance="a", reason="malformed"}'
        values: 0+1x20 20+600x20
    alert_rule_test:
      - {eval_time: 20m, alertname: HushgridMessagesDropped}
      - eval_time: 40m
        alertname: HushgridMessagesDropped
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid, instance: a, reason: malformed}
            exp_annotations:
              summary: This coordinator keeps dropping messages. A node may be misconfigured or hostile.

  - name: only the leader's want of an auditor stops the market
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="no_auditor"}'
        values: 0 0 0 1 1
      - series: 'hushgrid_leading{job="hushgrid", instance="a"}'
        values: 1x4
      - series: 'hushgrid_problem{job="hushgrid", instance="b", code="no_auditor"}'
        values: 1x4
      - series: 'hushgrid_leading{job="hushgrid", instance="b"}'
        values: 0x4
    alert_rule_test:
      - {eval_time: 3m, alertname: HushgridNoAuditor}
      - eval_time: 4m
        alertname: HushgridNoAuditor
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid, instance: a, code: no_auditor}
            exp_annotations:
              summary: The leader can't reach the auditor, or is refused, so intervals are stale. The console says why.

  - name: a replica of the auditor may restart, but not stay away
    interval: 1m
    input_series:
      - series: 'hushgrid_auditor_replicas{job="hushgrid", instance="a", state="gone"}'
        values: 1x10
    alert_rule_test:
      - {eval_time: 9m, alertname: HushgridAuditorReplicaDown}
      - eval_time: 10m
        alertname: HushgridAuditorReplicaDown
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: A coordinator can't reach a replica of the auditor. The console says which.

  - name: a concentrator may restart, and a cell may miss one interval
    interval: 1m
    input_series:
      - series: 'hushgrid_concentrators{job="hushgrid", instance="a", state="gone"}'
        values: 1x7
      - series: 'hushgrid_cell_up_ratio{job="hushgrid", instance="a", cell="1"}'
        values: 0.98x7
      - series: 'hushgrid_cell_up_ratio{job="hushgrid", instance="a", cell="2"}'
        values: 0x7
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridConcentratorDown}
      - {eval_time: 5m, alertname: HushgridCellMissing}
      - eval_time: 2m
        alertname: HushgridConcentratorDown
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: A coordinator can't reach a concentrator. The console says which.
      - eval_time: 6m
        alertname: HushgridCellMissing
        exp_alerts:
          - exp_labels: {severity: critical, job: hushgrid, cell: "2"}
            exp_annotations:
              summary: Half or more of the hosts of cell 2 are missing. Look at its pair of brokers and its concentrator.

  - name: hosts may sit out one interval while their cell is switched
    interval: 1m
    input_series:
      - series: 'hushgrid_problem{job="hushgrid", instance="a", code="other_protocol"}'
        values: 1x12
    alert_rule_test:
      - {eval_time: 6m, alertname: HushgridOtherProtocol}
      - eval_time: 11m
        alertname: HushgridOtherProtocol
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid}
            exp_annotations:
              summary: Hosts sit out, because they or their server do not speak their cell's protocol.

  - name: a broker may restart, but not stay away from any coordinator
    interval: 1m
    input_series:
      - series: 'hushgrid_broker_up{job="hushgrid", instance="a", address="south:7200"}'
        values: 0x3
      - series: 'hushgrid_broker_up{job="hushgrid", instance="b", address="south:7200"}'
        values: 1x3
    alert_rule_test:
      - {eval_time: 1m, alertname: HushgridBrokerDown}
      - eval_time: 2m
        alertname: HushgridBrokerDown
        exp_alerts:
          - exp_labels: {severity: warning, job: hushgrid, address: "south:7200"}
            exp_annotations:
              summary: The broker at south:7200 is down, or cut off from the leader's. The console says which.
