// Package rehearse plays one host's share of a scenario on real processes, sockets
// and disks, and writes the record. It judges nothing; package check does.
//
// Ordinary nodes are the larchmont program. Only a process that needs a bad clock
// or disk, or an attacker's conduct, is this program instead (package faulty).
//
// It needs no root. Runs can share a machine. It ends by itself whatever the nodes
// do, and on Linux no node outlives it even if it is killed. On many hosts nothing
// passes between the copies: each follows the same plan by its own clock, and learns
// of the terminal block from the nodes.
//
// A run leaves report.html and report.json, the record and its spool, logs/, slow-nodes.log with the last lines of each node that said syncing for 20 s,
// and on one host footprints.csv, with each process's memory and disk every 30 s. In the report:
//
//	carried_per_s       transfers that became final
//	loads[i].backlog    transfers still waiting when a load ended, and how long they took
//	node_cost           cores, memory and traffic of the median and the busiest node; bytes leave out encryption and TCP's headers
//	catch_up.worst_ms   the slowest node's return
//	patient, impatient  merchants who obey Retry-After, and those who do not
//	levels              each stretch of steady load after the handoff, less its first 4 s
//
// With --promises-only the nodes run under nice, so that they cannot hold up the load. With --node-cores N and five or more cores to spare, the lab lends
// some to make up for cores that check under 15,000 Ed25519 signatures a second in Go. The scenario tight-peak needs --node-cores 8 on 11 cores.
package rehearse
