// Package modelcheck searches every behaviour of the voting rules (1–7, 9 and 12 of
// docs/consensus.md) in a network of a few validators.
//
// The model keeps only what safety can depend on:
//
//   - Only openers are blocks, and each position has room for two rivals, with any valid parent.
//   - Dishonest validators have signed everything, so they appear only as a lower bar for a certificate.
//   - There is no network and no clock. A validator may act on any certificate or opener that exists,
//     at any time or never, which covers every delay, partition and fork choice.
//
// [Rounds] is a second model, of one round with its fork choice, which shows that a round always ends.
// [Waivers] is a third, of several lost signing records under version 4.
//
// A search that finds nothing proves little unless it can find something, so [Cases] also weakens
// each rule in turn, and requires a counterexample.
package modelcheck
