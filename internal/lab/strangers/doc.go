// Package strangers plays attackers who have no stake, no money and no hash rate: only identities,
// which are free, and addresses in four subnets. It is the rehearsal action `strangers`. One tactic,
// `warp_time`, is that of a small miner instead.
//
// Each tactic has a file of its own, which says what it tries and why that might work. To add one,
// write its function and list it in [tactics]. A stranger plays one tactic under one identity, and
// then comes back under the next identity with the next tactic. It comes back early if it is banned.
//
// Strangers dial their targets directly, so they are nearer to each than any honest node is.
package strangers
