// Package scenario reads the files that describe rehearsals, and draws new ones
// from seeds. docs/rehearsals.md describes the format.
//
// Nothing in a file is ever ignored: an unknown key, a key that its action has no
// use for, and a value that could not take effect are all errors.
package scenario
