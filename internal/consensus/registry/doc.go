// Package registry is the beacon chain's state: who the validators are, which of them vote in each
// era, who proposes in each slot, and what the staking account owes.
//
// A [State] is immutable. [Rules.Apply] returns the next, which shares all that did not change, so
// an ordinary block costs one small allocation and two hashes however many validators there are,
// and one with deposits or exits keeps only the records that it changed.
//
// The package promises that:
//   - every unit paid into the staking account is a validator's stake, or is withdrawn once: to its
//     payer, or to the burn account;
//   - a set changes only at a boundary, by slashings and requests that are three epochs old, and is
//     never empty;
//   - the rules change only with an era, after nine tenths of the stake that is heard, and four fifths of all, have been
//     ready for a whole notice period;
//   - silence costs no stake, and no seat for 90 days. After that it takes a hundredth of the set a month at most;
//   - offenders with up to a tenth of the stake lose nothing, those with a third lose everything,
//     and none is paid sooner than if it had asked to exit;
//   - one offence burns at most one stake, however often its key is staked;
//   - a validator's stake leaves no sooner than the withdrawal delay after the last era it voted in,
//     and an era's votes can be punished for that long after it.
//
// It checks no signature but a deposit's: blocks reach it verified. It decodes the states of versions 1 and 2,
// and applies no block of theirs.
//
// # When a seed is taken
//
// A boundary takes the seed as it stood after round 4,096, 8,192 or a multiple of 16,384 of an era. If the withdrawal delay is under 819,200 slots,
// the 4,096 are a 200th of it, and an epoch's 16 at least. Nor are they more than the slots of a full era. Places lie four times as far apart once an
// era has had two rounds for each of those slots.
//
// An old genesis may have suspension_slots. An eighth of that is the most that an era lasts, and it has no other effect. With era_slots, an era
// stands for a day of silence.
package registry
