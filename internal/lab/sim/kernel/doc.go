// Package kernel is what the simulators of pure code share: a schedule of events that moves a clock, links
// with a delay for each pair of nodes, and a stand-in for BLS. It has no goroutine and reads no real clock,
// so a seed replays exactly.
//
// Whole nodes have goroutines and timers of their own, and so package sim/network runs on testing/synctest instead.
package kernel
