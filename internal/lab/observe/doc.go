// Package observe asks nodes questions over their public HTTP API, and turns the
// answers into the types of package record.
//
// It reads the JSON as an outside client would, with shapes of its own, so a node
// that strays from the documented interface is caught and not accommodated.
package observe
