# Prometheus alerts for every role. They expect a job named lanternwire, and epochs of an hour.
groups:
  - name: lanternwire
    rules:
      - alert: LanternwireDown
        expr: up{job="lanternwire"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The server doesn't answer. See `journalctl -u lanternwire`.
      - alert: LanternwireExpelled
        expr: lanternwire_standing{standing="expelled"} == 1
        labels: { severity: critical }
        annotations:
          summary: The relay's key signed a lie. Treat the machine as broken into.
      - alert: LanternwireSuspended
        expr: lanternwire_standing{standing="suspended"} == 1
        labels: { severity: warning }
        annotations:
          summary: The relay is suspended. Run `lanternwire doctor`, and leave it running.
      - alert: LanternwireResting
        # A first rest lasts about nine minutes, and may be a neighbour's fault.
        expr: lanternwire_standing{standing="resting"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The relay has had to rest again. Run `lanternwire doctor`, and leave it running.
      - alert: LanternwireRetired
        expr: lanternwire_standing{standing="retired"} == 1
        labels: { severity: warning }
        annotations:
          summary: The relay is retired, and won't be placed again. It can be stopped.
      - alert: LanternwireNoWitness
        expr: lanternwire_witnesses_heard == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No witness answers the relay or the gateway. Check that connections can get out.
      - alert: LanternwireDiskFailing
        expr: lanternwire_disk_failed == 1 or lanternwire_disk_failing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk takes no writes. Free some space.
      - alert: LanternwireStalling
        expr: rate(lanternwire_driver_paused_seconds_total[10m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The process often stalls, which costs links. Run `lanternwire doctor`.
      - alert: LanternwireHeldUp
        expr: rate(lanternwire_driver_hindered_seconds_total[10m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The server is short of a core, its disk or its line, as under a CPU quota. Run `lanternwire doctor`.
      - alert: LanternwireClockWrong
        expr: abs(lanternwire_wall_error_seconds) > 2 or abs(lanternwire_clock_error_seconds) > 2
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The machine's clock is wrong. Turn on time synchronisation.
      - alert: LanternwireEpochOverdue
        expr: changes(lanternwire_epoch[2h]) == 0 and lanternwire_epoch offset 2h
        labels: { severity: warning }
        annotations:
          summary: No epoch has begun for two hours. See a witness's status page.
      - alert: LanternwireMailboxNotReady
        expr: lanternwire_ready == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: The replica takes no tips, or may lack some. `lanternwire status` says why.
      - alert: LanternwireMailboxFlooded
        expr: lanternwire_flooded == 1 or increase(lanternwire_refused_packets_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: The replica is rationing cells, so tips may be slow to get in. Tell the newsroom. If the load is real, raise the charter's `mailbox_cells`.
      - alert: LanternwireGatewayFull
        expr: rate(lanternwire_driver_connections_shed_total[5m]) > 0.05 * rate(lanternwire_driver_requests_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The gateway lacks room for its callers. Add an instance, or raise its limit on open files.
      - alert: LanternwireGatewayDeclining
        expr: rate(lanternwire_gateway_declined_total[5m]) > 0.25 * rate(lanternwire_gateway_requests_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The gateway declines over a quarter of its requests. `lanternwire status` says why.
      - alert: LanternwireCertificateExpiring
        expr: lanternwire_driver_certificate_left_seconds < 10 * 86400
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: The gateway's certificate expires within ten days, and phones refuse it then. See its log.
      - alert: LanternwireNoQuorum
        expr: lanternwire_reaches_quorum == 0 or lanternwire_authorities_in_touch < lanternwire_quorum
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Too few authorities answer to begin an epoch or repair a cascade.
      - alert: LanternwireCascadesClosed
        # A draw leaves no cascade closed, however few it can make. So the past week sets the bar.
        expr: lanternwire_cascades - lanternwire_closed_cascades < max_over_time(lanternwire_cascades[7d]) / 2
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Under half as many cascades carry tips as the past week's most. See this witness's status page.
      - alert: LanternwireCrowdTooSmall
        expr: lanternwire_crowd < 100
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Too few phones share a batch to hide a source. See "Size it" in the coalition's guide.
      - alert: LanternwireCharterExpiring
        expr: lanternwire_charter_left_seconds < 120 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The charter expires within four months, and documents stop then. Renew it with `coalition amend`.
