# promtool test rules alerts_test.yml
# Every alert fires for the node that deserves it, and none for the healthy one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="larchmont",instance="healthy"}', values: "1+0x70" }
      - { series: 'larchmont_halted{job="larchmont",instance="healthy"}', values: "0+0x70" }
      - { series: 'larchmont_program_too_old{job="larchmont",instance="healthy"}', values: "0+0x70" }
      - { series: 'larchmont_upgraded{job="larchmont",instance="healthy"}', values: "1+0x70" }
      - { series: 'larchmont_consensus_up{job="larchmont",instance="healthy"}', values: "1+0x70" }
      - { series: 'larchmont_syncing{job="larchmont",instance="healthy"}', values: "0+0x70" }
      - { series: 'larchmont_engine_isolated{job="larchmont",instance="healthy"}', values: "0+0x70" }
      - { series: 'larchmont_finality_lag_slots{job="larchmont",instance="healthy"}', values: "2+0x70" }
      - { series: 'larchmont_stake_online_ratio{job="larchmont",instance="healthy"}', values: "0.95+0x70" }
      - { series: 'larchmont_consensus_mismatch{job="larchmont",instance="healthy"}', values: "0+0x70" }
      - { series: 'larchmont_stake_signalled_ratio{job="larchmont",instance="healthy"}', values: "0.9+0x70" }
      - { series: 'larchmont_clock_offset_seconds{job="larchmont",instance="healthy"}', values: "0.05+0x70" }
      - { series: 'larchmont_time_servers_ok{job="larchmont",instance="healthy"}', values: "1+0x70" }
      - { series: 'larchmont_disk_free_bytes{job="larchmont",instance="healthy"}', values: "50000000000+0x70" }
      - { series: 'larchmont_pool_transfers{job="larchmont",instance="healthy"}', values: "100+0x70" }
      - { series: 'larchmont_pool_transfers_max{job="larchmont",instance="healthy"}', values: "1000+0x70" }
      - { series: 'up{job="larchmont",instance="sick"}', values: "0+0x70" }
      - { series: 'larchmont_halted{job="larchmont",instance="sick"}', values: "1+0x70" }
      - { series: 'larchmont_program_too_old{job="larchmont",instance="sick"}', values: "1+0x70" }
      - { series: 'larchmont_upgraded{job="larchmont",instance="sick"}', values: "1+0x70" }
      - { series: 'larchmont_consensus_up{job="larchmont",instance="sick"}', values: "0+0x70" }
      - { series: 'larchmont_syncing{job="larchmont",instance="sick"}', values: "1+0x70" }
      - { series: 'larchmont_engine_isolated{job="larchmont",instance="sick"}', values: "1+0x70" }
      - { series: 'larchmont_finality_lag_slots{job="larchmont",instance="sick"}', values: "49+0x70" }
      - { series: 'larchmont_stake_online_ratio{job="larchmont",instance="sick"}', values: "0.7+0x70" }
      - { series: 'larchmont_stake_signalled_ratio{job="larchmont",instance="sick"}', values: "0.1+0x70" }
      - { series: 'larchmont_clock_offset_seconds{job="larchmont",instance="sick"}', values: "-2+0x70" }
      - { series: 'larchmont_time_servers_ok{job="larchmont",instance="sick"}', values: "0+0x70" }
      - { series: 'larchmont_disk_free_bytes{job="larchmont",instance="sick"}', values: "1000000000+0x70" }
      - { series: 'larchmont_pool_transfers{job="larchmont",instance="sick"}', values: "900+0x70" }
      - { series: 'larchmont_pool_transfers_max{job="larchmont",instance="sick"}', values: "1000+0x70" }
      - { series: 'larchmont_upgraded{job="larchmont",instance="legacy"}', values: "0+0x70" }
      - { series: 'larchmont_consensus_up{job="larchmont",instance="legacy"}', values: "0+0x70" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="LarchmontDown",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontHalted",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontConsensusDown",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontSyncing",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontEngineIsolated",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontFinalityLate",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontProgramTooOld",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontStakeThin",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontSettingsDiffer",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontOldRules",instance="legacy"}', value: 1 }
          - { labels: '{alertname="LarchmontClockOff",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontNoTimeServers",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontDiskLow",instance="sick"}', value: 1 }
          - { labels: '{alertname="LarchmontPoolFilling",instance="sick"}', value: 1 }
      # A restart passes before anyone is woken.
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - { labels: '{alertname="LarchmontHalted"}', value: 1 }
          - { labels: '{alertname="LarchmontFinalityLate"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'larchmont_phase{instance="mining"}', values: "0x10" }
      - { series: 'larchmont_phase{instance="stopped"}', values: "0x10" }
      - { series: 'larchmont_head_time_seconds{instance="mining"}', values: "0+60x10" }
      - { series: 'larchmont_head_time_seconds{instance="stopped"}', values: "0 60x9" }
      # A node that missed the day sees no mining either, and has an alert of its own.
      - { series: 'larchmont_phase{instance="left behind"}', values: "0x10" }
      - { series: 'larchmont_head_time_seconds{instance="left behind"}', values: "0 60x9" }
      - { series: 'larchmont_plan_missed{instance="left behind"}', values: "1x10" }
    alert_rule_test:
      - eval_time: 5m
        alertname: LarchmontMiningStopped
        exp_alerts:
          - exp_labels: { severity: page, instance: stopped }
            exp_annotations:
              summary: "Nothing has been mined for two minutes, so the threshold is not coming."
              remedy: "If other nodes see the same, the miners have quit. See the runbook."

  # A thief signs another file every half minute.
  - interval: 5s
    input_series:
      - { series: 'larchmont_network_file_newer{instance="behind",file="5-aaaa"}', values: "1x5 stale" }
      - { series: 'larchmont_network_file_newer{instance="behind",file="6-bbbb"}', values: "_x6 1x5 stale" }
      - { series: 'larchmont_network_file_newer{instance="behind",file="7-3fa1"}', values: "_x12 1" }
    alert_rule_test:
      - eval_time: 1m
        alertname: LarchmontNewerNetworkFile
        exp_alerts:
          - exp_labels: { severity: page, instance: behind, file: 7-3fa1 }
            exp_annotations:
              summary: "A newer network file is signed, and this node has not installed it."
              remedy: "Check its name with its publisher, and run `larchmont network install 7-3fa1 --home DIR`."

  - interval: 5s
    input_series:
      - { series: 'larchmont_network_file_newer{instance="behind",file="7-3fa1"}', values: "1x12" }
      - { series: 'larchmont_network_file_newer{instance="following",file="7-3fa1"}', values: "_x11 1" }
      - { series: 'larchmont_network_file_twins{instance="behind"}', values: "0x2" }
      - { series: 'larchmont_network_file_twins{instance="torn"}', values: "2x2" }
    alert_rule_test:
      - eval_time: 1m
        alertname: LarchmontNewerNetworkFile
        exp_alerts:
          - exp_labels: { severity: page, instance: behind, file: 7-3fa1 }
            exp_annotations:
              summary: "A newer network file is signed, and this node has not installed it."
              remedy: "Check its name with its publisher, and run `larchmont network install 7-3fa1 --home DIR`."
      - eval_time: 5s
        alertname: LarchmontTwinNetworkFiles
        exp_alerts:
          - exp_labels: { severity: page, instance: torn }
            exp_annotations:
              summary: "Different network files are signed with one number."
              remedy: "Tell the signers, and install nothing until they publish a higher number. `larchmont status` names the files."

  - interval: 1m
    input_series:
      - { series: 'larchmont_validator_key_faults{fault="unreadable",instance="healthy"}', values: "0x10" }
      - { series: 'larchmont_validator_key_faults{fault="unreadable",instance="unreadable"}', values: "1x10" }
      - { series: 'larchmont_validator_key_faults{fault="silent",instance="healthy"}', values: "0x10" }
      - { series: 'larchmont_validator_key_faults{fault="silent",instance="silent"}', values: "1x10" }
      - { series: 'larchmont_validator_key_faults{fault="slashed",instance="healthy"}', values: "0x10" }
      - { series: 'larchmont_validator_key_faults{fault="slashed",instance="slashed"}', values: "1x10" }
      - { series: 'larchmont_beacon_signed_twice{validator="a1",instance="witness"}', values: "1x10" }
      - { series: 'larchmont_validator_key_faults{fault="offline",instance="healthy"}', values: "0x10" }
      - { series: 'larchmont_validator_key_faults{fault="offline",instance="offline"}', values: "1x10" }
      - { series: 'larchmont_validator_key_faults{fault="exiting",instance="healthy"}', values: "0x10" }
      - { series: 'larchmont_validator_key_faults{fault="exiting",instance="exiting"}', values: "1x10" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LarchmontKeyUnreadable",instance="unreadable"}', value: 1 }
          - { labels: '{alertname="LarchmontKeySilent",instance="silent"}', value: 1 }
          - { labels: '{alertname="LarchmontKeySlashed",instance="slashed"}', value: 1 }
          - { labels: '{alertname="LarchmontSignedTwice",instance="witness"}', value: 1 }
          - { labels: '{alertname="LarchmontKeyOffline",instance="offline"}', value: 1 }
          - { labels: '{alertname="LarchmontKeyExiting",instance="exiting"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'larchmont_pool_full_ratio{instance="healthy"}', values: "0.5x10" }
      - { series: 'larchmont_pool_full_ratio{instance="memos"}', values: "1x10" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LarchmontPoolFilling",instance="memos"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'larchmont_signer_node_answering{instance="healthy",node="a"}', values: "1x10" }
      - { series: 'larchmont_signer_node_answering{instance="alone",node="a"}', values: "0x10" }
      - { series: 'larchmont_signer_moves_total{instance="healthy"}', values: "0 1 2x8" }
      - { series: 'larchmont_signer_moves_total{instance="moving"}', values: "0+2x10" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LarchmontSignerNodeDown",instance="alone"}', value: 1 }
          - { labels: '{alertname="LarchmontSignerKeepsMoving",instance="moving"}', value: 1 }

  # One proposer's invalid block wakes nobody, and a dispute is not put down to absent stake.
  - interval: 15s
    input_series:
      - { series: 'larchmont_payload_refused{instance="bystander"}', values: "1x8" }
      - { series: 'larchmont_block_disputed{instance="bystander"}', values: "0x8" }
      - { series: 'larchmont_peer_id_copied{instance="bystander"}', values: "0x8" }
      - { series: 'larchmont_block_disputed{instance="split"}', values: "1x8" }
      - { series: 'larchmont_finality_lag_slots{instance="split"}', values: "60x8" }
      - { series: 'larchmont_block_disputed{instance="deserted"}', values: "0x8" }
      - { series: 'larchmont_finality_lag_slots{instance="deserted"}', values: "60x8" }
      - { series: 'larchmont_peer_id_copied{instance="copy"}', values: "1x8" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LarchmontBlockDisputed",instance="split"}', value: 1 }
          - { labels: '{alertname="LarchmontFinalityLate",instance="deserted"}', value: 1 }
          - { labels: '{alertname="LarchmontPeerIdCopied",instance="copy"}', value: 1 }

  - interval: 15s
    input_series:
      - { series: 'larchmont_upgraded{instance="restarted"}', values: "1x24" }
      - { series: 'larchmont_upgraded{instance="failing"}', values: "1x24" }
      - { series: 'larchmont_consensus_up{instance="restarted"}', values: "1 0 1 1 1 0 1x18" }
      - { series: 'larchmont_consensus_up{instance="failing"}', values: "1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="LarchmontConsensusDown",instance="failing"}', value: 1 }
