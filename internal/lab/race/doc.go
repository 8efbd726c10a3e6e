// Package race says whether this program was built with the race detector.
//
// Go 1.26's detector crashes, with "ThreadSanitizer: CHECK failed", when many goroutines of a testing/synctest
// bubble use timers on several cores at once. Code that starts whole hosts in a bubble must avoid that.
package race
