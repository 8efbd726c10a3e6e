// Package tuning fits the Go runtime to a process that is mostly idle and holds a large, steady heap.
//
// What it sets holds for the whole process, so only the code that starts a program or assembles its parts may import it.
// It also tells that code when the process is [UnderPressure].
// Nothing here can change an answer. LARCHMONT_TUNING=off in the environment turns all of it off, and
// package disk's settings for the C allocator too. It cannot be a flag, since some of it precedes main.
package tuning
