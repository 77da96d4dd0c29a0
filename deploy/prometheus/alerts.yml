# Every coordinator reports the same ledger, so alerts about the cluster are taken over the whole job and fire
# once. Alerts about one coordinator keep its instance. docs/console.md explains the metrics.
groups:
  - name: hushgrid-schedule
    rules:
      - alert: HushgridIntervalStale
        expr: max by (job) (hushgrid_problem{code="stale"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The newest interval is stale, and devices hold their previous setpoints. The console says why.
      - alert: HushgridRecordOverdue
        # One coordinator that is cut off from the ledger sees no new records, though the others do.
        expr: min by (job) (hushgrid_problem{code="overdue"}) == 1
        labels: {severity: critical}
        annotations:
          summary: An interval's deadline has passed without any record.
      - alert: HushgridNoPriceYet
        expr: max by (job) (hushgrid_problem{code="no_price_yet"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Too few homes are connected for the present interval to get a price.
      - alert: HushgridLowShare
        expr: max by (job) (hushgrid_problem{code="low_share"}) == 1
        labels: {severity: critical}
        annotations:
          summary: For lack of homes, the market runs on the low share, or has nearly used it up. The console says how much is left.
      - alert: HushgridShareLowered
        expr: max by (job) (hushgrid_problem{code="share_lowered"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The board has lowered the least share of homes for a while.
      - alert: HushgridOverLimit
        expr: max by (job) (hushgrid_problem{code="over_limit"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The schedule is beyond the grid connection's limit, or an island must shed load. The console says by how much.
      - alert: HushgridMeterStale
        expr: max by (job) (hushgrid_problem{code="meter_stale"}) == 1
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: The grid connection's meter is silent or absurd, so the residual is held.
      - alert: HushgridPricesMissing
        expr: max by (job) (hushgrid_problem{code="prices_missing"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The posted wholesale prices have run out or been lost, so the config's price or a backup's is in use.
      - alert: HushgridNominationsLost
        expr: max by (job) (hushgrid_problem{code="nominations_lost"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Every copy of some nominations is gone, so their periods clear without them.
      - alert: HushgridReliefFailing
        expr: max by (job) (hushgrid_problem{code="relief_failing"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A substation that is being relieved is over its limit, or its meter is silent.
      - alert: HushgridNoDayAhead
        expr: max by (job) (hushgrid_problem{code="no_day_ahead"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The outlook has no day-ahead prices, so homes plan on past days.
      - alert: HushgridPostsDamaged
        expr: max by (job) (hushgrid_problem{code="posts_damaged"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Posted prices or pending controls were damaged or forged, and are not used. Post them again.
      - alert: HushgridPostsRevoked
        expr: max by (job) (hushgrid_problem{code="posts_revoked"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Posted prices or pending controls were signed with a revoked key, and are not used. Post them again.
      - alert: HushgridControlFailed
        expr: max by (job) (hushgrid_problem{code="control_failed"}) == 1
        labels: {severity: critical}
        annotations:
          summary: An operator's change was accepted, but lost or refused before a record applied it. The console says which.
      - alert: HushgridVenFailing
        expr: max by (job) (hushgrid_problem{code="ven_failing"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The supplier's peak events can't be fetched, or one was refused. The console says why.
      - alert: HushgridClearingNearDeadline
        expr: >-
          max by (job) (hushgrid_clearing_seconds or hushgrid_commit_seconds)
          > 0.5 * min by (job) (hushgrid_deadline_seconds)
        labels: {severity: warning}
        annotations:
          summary: The newest interval took more than half the time allowed.
      - alert: HushgridParticipationLow
        expr: min by (job) (hushgrid_homes_left_out / hushgrid_homes_enrolled) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of homes are being left out, and their load is unscheduled.

  - name: hushgrid-cluster
    rules:
      - alert: HushgridLedgerDiverged
        expr: hushgrid_problem{code="ledger_diverged"} == 1
        labels: {severity: critical}
        annotations:
          summary: The ledger has lost or changed a record that was committed.
      - alert: HushgridDirectoryConflict
        expr: max by (job) (hushgrid_problem{code="directory_conflict"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The authority has signed directories that conflict, so a revocation may not be in force. It must recover.
      - alert: HushgridLedgerDamaged
        expr: max by (job) (hushgrid_problem{code="ledger_damaged"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The ledger holds a damaged record, and has no intact copy to mend it from. Restore a backup.
      - alert: HushgridLedgerReplica
        expr: max by (job) (hushgrid_problem{code="ledger_replica"}) == 1
        labels: {severity: warning}
        annotations:
          summary: A copy of the ledger was set aside as damaged, or a member can't catch up or is nearly full. The console says which.
      - alert: HushgridScheduleNotFollowed
        expr: max by (job, code) (hushgrid_problem{code=~"generators_not_acting|out_of_balance"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A scheduled generator has not confirmed its setpoint, or the schedule does not balance. The console says which.
      - alert: HushgridGeneratorLost
        expr: max by (job) (hushgrid_problem{code="generator_lost"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A generator that has not been taken out is missing from the market. The console says which.
      - alert: HushgridHomesNotActing
        expr: max by (job) (hushgrid_problem{code="homes_not_acting"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of homes do not confirm their setpoints.
      - alert: HushgridDevicesDisagree
        expr: max by (job, code) (hushgrid_problem{code="record_refused"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Devices refuse the record, and hold their last setpoints. The console says which.
      - alert: HushgridFalseTotal
        expr: max by (job) (hushgrid_problem{code="false_total"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A concentrator or the leader gave a total that the proofs don't bear out. The console names it.
      - alert: HushgridPriceUnchecked
        expr: max by (job) (hushgrid_problem{code="price_unchecked"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: For several intervals, most devices have not been able to work out the price themselves.
      - alert: HushgridHostNeedsAttention
        expr: max by (job, code) (hushgrid_problem{code=~"hosts_misbehaving|hosts_cut_off|host_disks_damaged"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A host misbehaves, or its disk is damaged. The console names it.
      - alert: HushgridOtherProtocol
        expr: max by (job) (hushgrid_problem{code="other_protocol"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Hosts sit out, because they or their server do not speak their cell's protocol.
      - alert: HushgridNoAuditor
        expr: hushgrid_problem{code=~"no_auditor|auditor_blocked"} == 1 and on (job, instance) hushgrid_leading == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The leader can't reach the auditor, or is refused, so intervals are stale. The console says why.
      - alert: HushgridAuditorReplicaDown
        expr: max by (job) (hushgrid_auditor_replicas{state="gone"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A coordinator can't reach a replica of the auditor. The console says which.
      - alert: HushgridBrokerDown
        expr: min by (job, address) (hushgrid_broker_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The broker at {{ $labels.address }} is down, or cut off from the leader's. The console says which.
      - alert: HushgridConcentratorDown
        expr: max by (job) (hushgrid_concentrators{state="gone"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A coordinator can't reach a concentrator. The console says which.
      - alert: HushgridCellMissing
        expr: min by (job, cell) (hushgrid_cell_up_ratio) <= 0.5
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: Half or more of the hosts of cell {{ $labels.cell }} are missing. Look at its pair of brokers and its concentrator.
      - alert: HushgridNoLeader
        expr: count by (job) (up{job=~"hushgrid.*"}) unless on (job) (hushgrid_leading == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is known to lead, so nothing is being cleared.
      - alert: HushgridLedgerUnreachable
        expr: hushgrid_problem{code="ledger_unreachable"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This coordinator's console can't read the ledger.
      - alert: HushgridCoordinatorDown
        expr: >-
          up{job=~"hushgrid.*"} == 0
          or on (job, instance) hushgrid_problem{code=~"coordinator_silent|coordinator_blocked"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This coordinator is down, stuck or unable to work.
      - alert: HushgridHostsMissing
        expr: sum by (job) (hushgrid_hosts{state!="up"} and on (job, instance) hushgrid_leading == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The leader has seen hosts that are slow or gone for a quarter of an hour.
      - alert: HushgridMessagesDropped
        expr: rate(hushgrid_dropped_messages_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: This coordinator keeps dropping messages. A node may be misconfigured or hostile.
