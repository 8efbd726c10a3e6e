groups:
  - name: larchmont
    rules:
      - alert: LarchmontDown
        expr: up{job="larchmont"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The engine does not answer."
          remedy: "Read its log. `larchmont node` restarts it, so this is a cause that lasts."
      - alert: LarchmontHalted
        expr: larchmont_halted == 1
        labels: { severity: page }
        annotations:
          summary: "The node has stopped serving: the network finalized what it holds invalid, or has newer rules."
          remedy: "`larchmont status` says which, and what to do."
      - alert: LarchmontBlockDisputed
        # Not larchmont_payload_refused, which any one proposer can set on every node.
        expr: larchmont_block_disputed == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The stake's votes are split, or much of it backs a block that this node refuses. Releases most likely disagree."
          remedy: "`larchmont status` shows the error and the votes. Compare releases with other operators, and go back to the one that all ran before."
      - alert: LarchmontPeerIdCopied
        expr: larchmont_peer_id_copied == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Another running node has this one's peer id, so both miss messages."
          remedy: "Stop the copy, delete keys/engine-peer.hex and keys/consensus-peer.hex in its home, and start it again."
      - alert: LarchmontProgramTooOld
        expr: larchmont_program_too_old == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Notice has been given of rules that this program does not know. It stops when they take effect."
          remedy: "Install a newer release, and restart. `larchmont status` says by when."
      - alert: LarchmontPlanMissed
        expr: larchmont_plan_missed == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Peers say that the network has switched to stake under another network file."
          remedy: "Compare yours with the publisher's, and run `larchmont network install` with the current one."
      - alert: LarchmontNewerNetworkFile
        # A node takes most plans by itself within seconds. With `for`, each new file's name would begin the wait anew.
        expr: larchmont_network_file_newer == 1 and ignoring (file) larchmont_network_file_newer offset 1m == 1
        labels: { severity: page }
        annotations:
          summary: "A newer network file is signed, and this node has not installed it."
          remedy: "Check its name with its publisher, and run `larchmont network install {{ $labels.file }} --home DIR`."
      - alert: LarchmontTwinNetworkFiles
        expr: larchmont_network_file_twins > 0
        labels: { severity: page }
        annotations:
          summary: "Different network files are signed with one number."
          remedy: "Tell the signers, and install nothing until they publish a higher number. `larchmont status` names the files."
      - alert: LarchmontConsensusDown
        # One that keeps failing reports between its restarts.
        expr: larchmont_upgraded == 1 and (larchmont_consensus_up == 0 or changes(larchmont_consensus_up[15m]) > 6)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The consensus process is not reporting to its engine, or keeps restarting."
          remedy: "Run both parts with `larchmont node`, and see the log for why it stops."
      - alert: LarchmontSyncing
        expr: larchmont_syncing == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The node has served no head for five minutes."
          remedy: "`larchmont status` says why."
      - alert: LarchmontEngineIsolated
        expr: larchmont_engine_isolated == 1 unless larchmont_peer_id_copied == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The engine has no peers, so the node refuses new transfers."
          remedy: "Check the firewall for the engine's port, and engine.p2p in the settings."
      - alert: LarchmontKeyUnreadable
        expr: larchmont_validator_key_faults{fault="unreadable"} > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A validator key cannot be read."
          remedy: "Give the home's keys/ to the node's user, or restore it. `larchmont status` names the file."
      - alert: LarchmontKeySilent
        expr: larchmont_validator_key_faults{fault="silent"} > 0
        labels: { severity: page }
        annotations:
          summary: "Another node is running one of this node's validator keys."
          remedy: "This node has stopped signing with it. Remove it from one of the two."
      - alert: LarchmontKeySlashed
        expr: larchmont_validator_key_faults{fault="slashed"} > 0
        labels: { severity: page }
        annotations:
          summary: "A validator signed twice, and loses its seat. Its stake is at risk."
          remedy: "Find the second copy of the key before it costs you others."
      - alert: LarchmontSignedTwice
        expr: larchmont_beacon_signed_twice > 0
        labels: { severity: ticket }
        annotations:
          summary: "A validator signed two things that conflict."
          remedy: "If the key in the label is yours, find its second copy. Under version 4 only a fork costs its stake."
      - alert: LarchmontKeyOffline
        expr: larchmont_validator_key_faults{fault="offline"} > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A validator's votes are not being counted."
          remedy: "`larchmont handoff status` checks the clock, the peers and syncing."
      - alert: LarchmontKeyExiting
        expr: larchmont_validator_key_faults{fault="exiting"} > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A validator is leaving the set, or has left."
          remedy: "If you did not ask for that, its owner's key is in other hands."
      - alert: LarchmontFinalityLate
        expr: larchmont_finality_lag_slots > 48 unless larchmont_block_disputed == 1
        labels: { severity: page }
        annotations:
          summary: "Nothing has been finalized for three epochs."
          remedy: "Two thirds of stake must be online and connected. See the runbook."
      - alert: LarchmontMiningStopped
        expr: larchmont_phase == 0 and time() - larchmont_head_time_seconds > 120 unless larchmont_plan_missed == 1
        labels: { severity: page }
        annotations:
          summary: "Nothing has been mined for two minutes, so the threshold is not coming."
          remedy: "If other nodes see the same, the miners have quit. See the runbook."
      - alert: LarchmontStakeThin
        expr: larchmont_stake_online_ratio < 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Less than 80% of stake is voting."
          remedy: "Find the missing validators before another eighth goes."
      - alert: LarchmontSettingsDiffer
        expr: larchmont_consensus_mismatch == 1 or larchmont_stake_signalled_ratio < 0.5
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "This node's handoff settings differ from most of the stake's, or between its two parts."
          remedy: "Install the current network file."
      - alert: LarchmontOldRules
        expr: larchmont_upgraded == 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The node is on the old rules, and will follow a shadow chain."
          remedy: "Install the current network file."
      - alert: LarchmontClockOff
        expr: abs(larchmont_clock_offset_seconds) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock is over a second from the peers'."
          remedy: "Turn on time synchronisation."
      - alert: LarchmontNoTimeServers
        expr: larchmont_time_servers_ok == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Most time servers do not answer or tell another time, or none is named, so a blackout would wait for operators."
          remedy: "Name NTS servers in consensus.time_servers, and let the node reach them. The log says which fails."
      - alert: LarchmontDiskLow
        expr: larchmont_disk_free_bytes < 10e9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Less than 10 GB is free on a disk that holds the home or a store."
          remedy: "Free some space, or keep less history."
      - alert: LarchmontPoolFilling
        # The first release has only the second measure.
        expr: larchmont_pool_full_ratio > 0.8 or larchmont_pool_transfers / larchmont_pool_transfers_max > 0.8
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The pool is nearly full, and clients will soon hear busy."
          remedy: "Check that blocks are being made."
      - alert: LarchmontSignerNodeDown
        expr: larchmont_signer_node_answering == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "One of a signer's nodes does not answer it, so there may be no standby."
          remedy: "Start that node. The signer's log says why it cannot reach it."
      - alert: LarchmontSignerKeepsMoving
        expr: increase(larchmont_signer_moves_total[10m]) > 5
        labels: { severity: page }
        annotations:
          summary: "A signer keeps moving between its nodes, so one of them may be withholding its votes."
          remedy: "Its log says why. Take that node out of signer.nodes and restart the signer, but never delete signing/."
