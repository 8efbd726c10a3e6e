// Package tuning fits the Go runtime to a process that is mostly idle and holds a large, steady heap.
//
// What it sets holds for the whole process, so only the code that starts a program may import it.
// Nothing here can change an answer.
package tuning
