// Package transfers runs the real routing of transfers, package plumtree, on thousands of simulated nodes.
//
// Links have a fixed delay and no limit on bandwidth, work takes no time, and every transfer is
// valid. Peers are drawn at random, and a dead one is never replaced. One seed gives one result.
package transfers
