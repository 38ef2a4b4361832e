# For `promtool test rules`: three hours of a sound server, and of one with every trouble.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="lanternwire"}', values: 1x180 }
      - { series: 'lanternwire_standing{standing="good"}', values: 1x180 }
      - { series: 'lanternwire_standing{standing="expelled"}', values: 0x180 }
      - { series: 'lanternwire_standing{standing="suspended"}', values: 0x180 }
      - { series: 'lanternwire_standing{standing="resting"}', values: 0x9 1x9 0x160 }
      - { series: lanternwire_driver_hindered_seconds_total, values: 0+1x180 }
      - { series: lanternwire_witnesses_heard, values: 9x180 }
      - { series: lanternwire_disk_failed, values: 0x180 }
      - { series: lanternwire_driver_paused_seconds_total, values: 0+0.1x180 }
      - { series: lanternwire_wall_error_seconds, values: 0.2x180 }
      - { series: lanternwire_epoch, values: 1x59 2x59 3x60 }
      - { series: lanternwire_ready, values: 1x180 }
      - { series: lanternwire_crowd, values: 400x180 }
      - { series: lanternwire_charter_left_seconds, values: 60480000x180 }
      - { series: lanternwire_flooded, values: 0x180 }
      - { series: lanternwire_authorities_in_touch, values: 6x180 }
      - { series: lanternwire_quorum, values: 6x180 }
      - { series: lanternwire_closed_cascades, values: 3x180 }
      - { series: lanternwire_cascades, values: 60x180 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30m, exp_samples: [] }
      - { expr: ALERTS, eval_time: 3h, exp_samples: [] }
  - interval: 1m
    input_series:
      - { series: 'up{job="lanternwire"}', values: 0x180 }
      - { series: 'lanternwire_standing{standing="expelled"}', values: 1x180 }
      - { series: 'lanternwire_standing{standing="suspended"}', values: 1x180 }
      - { series: 'lanternwire_standing{standing="resting"}', values: 1x180 }
      - { series: 'lanternwire_standing{standing="retired"}', values: 1x180 }
      - { series: lanternwire_driver_hindered_seconds_total, values: 0+50x180 }
      - { series: lanternwire_witnesses_heard, values: 0x180 }
      - { series: lanternwire_disk_failed, values: 1x180 }
      - { series: lanternwire_driver_paused_seconds_total, values: 0+6x180 }
      - { series: lanternwire_wall_error_seconds, values: -5x180 }
      - { series: lanternwire_epoch, values: 1x180 }
      - { series: lanternwire_ready, values: 0x180 }
      - { series: lanternwire_flooded, values: 1x180 }
      - { series: lanternwire_crowd, values: 40x180 }
      - { series: lanternwire_charter_left_seconds, values: 8640000x180 }
      - { series: lanternwire_authorities_in_touch, values: 5x180 }
      - { series: lanternwire_quorum, values: 6x180 }
      - { series: lanternwire_closed_cascades, values: 40x180 }
      - { series: lanternwire_cascades, values: 60x180 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: [{ value: 17 }]
  # Two thirds of the relays go, and then all. Each draw makes cascades only of those that are left.
  - interval: 1m
    input_series:
      - { series: lanternwire_closed_cascades, values: 0x29 40x29 0x120 }
      - { series: lanternwire_cascades, values: 60x59 20x59 0x60 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 20m, exp_samples: [] }
      - { expr: count(ALERTS), eval_time: 50m, exp_samples: [{ value: 1 }] }
      - { expr: count(ALERTS), eval_time: 90m, exp_samples: [{ value: 1 }] }
      - { expr: count(ALERTS), eval_time: 3h, exp_samples: [{ value: 1 }] }
