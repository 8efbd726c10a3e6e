// Package faulty runs the node's own packages with a wrong clock, a bad disk or an
// attacker's conduct, through the seams that they offer. None of it is in the node.
//
// A faulty process behaves exactly as the real one until it is given orders. Each
// line on its standard input lists all the orders then in force, and it answers on
// its standard output with a line of Evidence whenever one has an effect.
//
// A Guest is the same inside the lab's own process, for runs in virtual time.
package faulty
