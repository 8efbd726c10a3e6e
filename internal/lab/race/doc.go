// Package race says whether this program was built with the race detector.
//
// Go 1.26's detector crashes, with "ThreadSanitizer: CHECK failed", when many goroutines of a testing/synctest
// bubble use timers on several cores at once, because the runtime gives all those timers one context of the
// detector. So code that starts whole hosts in a bubble sets GOMAXPROCS to 1. The detector still finds races then,
// since it looks for accesses that nothing orders, and not for ones that coincide.
package race
