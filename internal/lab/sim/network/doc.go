// Package network plays a rehearsal on whole nodes that share one process and one virtual clock.
//
// Both layers of every node run their real code: libp2p, Pebble, HTTP and signatures. So do the
// rehearsal's merchants, faults, attackers and checker. Only three things are stood in for. The clock is
// that of a testing/synctest bubble, which jumps ahead whenever every goroutine is waiting. The sockets
// are package link's, in memory. The processes are package faulty's guests, which are goroutines.
//
// A run is therefore never disturbed by a busy machine, and time in which little happens costs little.
// Each node also has a public address of its own, so the limits on subnets apply as on a real network.
//
// What it cannot show:
//   - Computing takes no virtual time, and a disk is never slow. An attack on the CPU or on memory does no harm.
//   - Goroutines cannot be stopped. A paused or slowed process is cut off from everyone instead, and its timers go on.
//   - A node that meets a full or damaged disk ends its whole process. So a full disk is played as a crash
//     at the next write, and damage as a wipe.
//   - A seed fixes the scenario, but not the order of goroutines, so a run does not replay exactly.
//     The trace of a failed run is kept instead.
//
// A goroutine that waits for a mutex keeps the clock from moving. Code that sleeps, or waits for the
// network, while it holds a mutex that another wants therefore hangs a run, and [PlayAndExit] reports that.
package network
