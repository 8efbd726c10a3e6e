// Package driver runs the consensus core against the world. One goroutine owns the core: it feeds
// it events, saves what each step asks, syncs, and only then acts.
//
// It promises that:
//   - no vote or block of this node's leaves before its record is synced and its line is in the
//     signature log. There is no other way out for either;
//   - that goroutine waits for nothing but its own disk. Signatures are checked by whoever brings
//     the message, and the engine is called from elsewhere;
//   - its queue is bounded, and those who fill it wait, which slows the senders in turn;
//   - events that arrive together share one sync.
//
// The signature log, signatures.log, has a line of JSON for each notarize, finalize and block. A block's has its slot, and its turn_in_slot
// unless that is 0. The log is for audit, and is not synced. The signing record is, after the store and before the signature leaves.
package driver
