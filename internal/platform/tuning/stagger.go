package tuning

import "math/rand/v2"

// Stagger returns a random part of a write buffer's budget, from two thirds to all of it.
//
// Every node stores the same blocks. With buffers of one size they would all flush and compact after the same block,
// and a quorum would be slow at once. journal/late-proposers.md has the measurements.
func Stagger(bytes int64) int64 { return bytes - rand.N(bytes/3+1) }
