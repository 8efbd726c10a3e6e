// Package scenario reads the files that describe rehearsals, and draws new ones
// from seeds. docs/rehearsals.md has an example, and this comment is the reference.
//
// Nothing in a file is ever ignored: an unknown key, a key that its action has no
// use for, and a value that could not take effect are all errors.
//
// A file has a name, a seed, a run_until, and the sections below. A time is one of these:
//
//	start, start+D        from when all nodes are up and the beacon chain has finalized; the threshold is set then
//	terminal, terminal+D  from when a published block is first seen to cross the threshold
//	terminal-D            from the forecast, start plus handoff_after; an early terminal block begins a span that it would end
//
// # The section network
//
//	nodes, miners                all nodes; the upgraded nodes that mine
//	legacy_share                 the share of nodes on the old rules, which all mine
//	legacy_work_share            their share of the hashing
//	validators, validator_nodes  validators; the upgraded nodes that they are dealt to
//	stake_skew                   Zipf exponent of the stakes
//	accounts or state            the number of accounts, or their size on disk, as "2GB"; from "4GB" every bucket is split, as at 60 GB
//	merchants                    accounts that are paid
//	payers                       accounts that pay, up to a million, of which four send a tenth of all transfers;
//	                             by default a tenth of the accounts, up to 4,000, with no such four
//	payers_in_turn               has each pay only once until all have, so that no cache holds a payer; the busy four stay
//	own_files                    copies the state for each node, where they would share its files and the system's cache
//	cores_per_node               GOMAXPROCS, and each node's own cores if Linux has enough; by default 2, unconfined
//	cold_files, cold_every       engines' files of at least that size leave Linux's cache that often, by default every 200 ms
//	gossip_delay or link_delay   least and greatest delay, for a block's whole journey or for each hop
//	bandwidth                    each node's line, each way, as "20Mbit"
//	work_block_time              mean time between mined blocks, orphans included
//	handoff_after                when the terminal block is expected
//	deposit_block                a height, which the beacon genesis names once it is 12 deep; one host only
//	slot                         "2s" by default
//	rules                        the version that the beacon genesis names, by default the newest
//	notice_slots                 shortens eras and the notice of new rules, so that older rules change during the run
//	plan_notice                  shortens the notice of a plan, for the action sleep
//	history                      how much nodes keep, from "70m"; the first upgraded node is then an archive, for the checker
//
// # The sections load
//
// Loads that overlap add up.
//
//	rate                    transfers a second; required
//	from, until             by default start and run_until
//	payer_skew, payee_skew  Zipf exponents
//	lifetime                from signing to expiry, by default "2m"
//	full_memos              each transfer has the longest memo, and so twice the bytes
//	retry_share             also sent to other nodes: at once, within 12 s, and after expiry
//	conflict_share          two transfers, to two nodes, from a payer who can afford one
//	invalid_share           badly signed, for another chain, expired, overflowing or truncated
//	via_legacy_share        sent only to a legacy node for the first 10 s
//	bundle_share            bundles, and rival refunds and captures; the run fails unless each kind of step applied
//	grant_share             subscriptions, tills, treasuries and hotels under grants, once a node has version 4
//	impatient_share         sent by merchants who ignore Retry-After, by default 0.25
//	reads_per_transfer      status and balance reads, by default 0.2
//	batch                   up to this many arrivals, gathered for 50 ms at most, share a call; each is timed by itself
//	nodes_per_merchant      each merchant prefers this many fixed nodes; by default it draws one for each transfer
//	fee                     a multiple of the minimum, by default 1
//	pays_suggested          pays a node's suggested_fee if that is higher, up to the libraries' limit
//	wait_p99                a ceiling for this load's valid, funded transfers after the terminal block
//
// # The sections fault
//
// A fault begins "at" a time, and is undone after "for", at "until", or else at run_until. Its "part" is "engine", "consensus" or, by default, "both".
// Faults may overlap, even on one node. Its "target" is one of these:
//
//	{ stake = s }        whole nodes, with up to that share of the stake
//	{ nodes = s }        that share of all nodes, rounded up; likewise miners, legacy and aggregators
//	{ proposers = n }    those that would make the next n blocks, up to 32
//	{ fault = n }        the same as the file's nth fault
//
// Its "action" is one of these, with the keys in brackets:
//
//	kill                     SIGKILL, and later a restart
//	restart                  SIGTERM, and a start at once; the host's next restart waits for /readyz, and takes the nodes struck least
//	pause                    SIGSTOP, and later SIGCONT
//	power_loss               a kill that drops unsynced bytes and files
//	wipe                     a kill that deletes the chain data, but not the keys or the signature log
//	restore (age)            a kill that takes the chain data back by age, or up to a tenth more, but not past start
//	corrupt                  a kill that flips 20 bits of chain data; if the process says "store is corrupt", that store is deleted
//	partition (one_way)      nothing passes between the targets and the rest or, one way, to the targets; clients reach both sides
//	loss (share, burst)      that share of segments is resent after a round trip and 200 ms; on real TCP it is lost, in stretches of burst
//	jitter (share, reorder)  on real TCP, each packet is late by up to that share of its link's delay; with reorder, others may pass it
//	clock_skew (by)          the clock is stepped, as by "-8760h", and restarts count as reboots; stake over 2 s off counts as down
//	disk_full                writes of chain data fail, and the process is restarted every 2 s
//	slow_engine (factor)     the engine runs for 5 ms in each factor × 5 ms
//	stop_mining              the miner quits, and its node goes on
//	upgrade                  a legacy node restarts on the new rules for good, after any "for"
//	rival_terminals (count)  that many targets each mine a different terminal block, and release them together
//	withhold_terminal        each miner hides a terminal block until the fault ends, and its proposers build on it
//	equivocate               validators propose two blocks at a time, and cast each vote for two
//	invalid_payload          payloads have a wrong root, a bad signature, or a repeated or replayed transfer
//	flood                    each process sends 1,000 messages a second, copies and then garbage, and restarts under new peer ids
//	strangers (count, tactic)  that many identities with no stake attack from four subnets, by every tactic unless one is named
//	dust (rate)              one payer sends awkward transfers at the minimum fee, which count only for once and conserved
//	churn (rate)             minimum deposits, each of which exits 160 slots later, keep eras short
//	postpone (by)            the threshold is first set that much too early, and the fault corrects it on all but the targets,
//	                         which run with manual_plans; it must begin soon after start, and on one host
//	sleep (by)               the same but later, and the targets are given neither plan, so must follow both by themselves
//
// At terminal-D, rival_terminals and withhold_terminal begin sooner if the chain comes within three blocks of the threshold. With churn or equivocate,
// the withdrawal delay is 200 epochs. Package strangers has a file for each tactic:
//
//	both processes  squat, fill_streams, drain, disagree, garbage, false_datagrams
//	the engine      free_work, drip_headers, false_payloads, false_snapshot, and only if named warp_time, which mines
//	consensus       pad_blocks, force_checkpoint, wrong_topic
//	the HTTP API    hold_body, hold_waits, never_read, byte_ranges, costly_reads
//
// # The section expect
//
// These are ceilings:
//
//	wait_p99, wait_max  the wait for a finalized receipt, over the valid, funded transfers sent in the 120 s after the terminal block
//	calm_wait           every good transfer's wait since the first finality, except in the 8 slots after a fault begins or ends
//	handoff_gap         the time from the terminal block to the first receipt
//	longest_silence     the time in which no client got a receipt
//	rss_mb              the largest node's memory
//	catch_up_time       the time from a fault's end until its upgraded node serves the head, less any time without a quorum
//	idle_syncing        one upgraded node's total time in syncing, when there has been no fault for 16 slots
//	recovery            the time from undoing a fault that cost the quorum until a new block is final; the run must have one
//
// Strangers, dust and churn are no faults for catch_up_time or idle_syncing.
//
// The floors are terminal_candidates, shadow_blocks, catch_up_blocks, eras, snapshots, busy_answers and work_rate_share. The last is the winning chain's
// work from start to the terminal block, over the hashes that all miners were set to try. Over n blocks it is uncertain by one part in √n.
package scenario
