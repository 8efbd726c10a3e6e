// Package latency tells an operator why finality is slow. [Stages] times each block on its way through the node, and
// [Attendance] finds the validators whose votes are late or absent.
//
// Both only look at what the node has verified anyway, so they cost no message and no signature check, and their memory
// is fixed. No rule reads them. journal/why-is-it-slow.md has the other designs.
package latency
