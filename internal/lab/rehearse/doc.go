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
package rehearse
