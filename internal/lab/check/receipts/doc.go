// Package receipts verifies a rehearsal's receipts, as docs/receipts.md tells a stranger to.
//
// It was written from that page, and shares no code with the node or the merchants' libraries. So a
// mistake that the node makes both in proving and in verifying shows here, as does a page that is out of date.
//
// It leaves out two things that only a merchant needs. A rehearsal is too short for a checkpoint to grow
// stale, and nobody else reads the text, so it need not refuse a spelling that parsers differ over.
package receipts
