// Package apply holds the rules by which transfers and withdrawals move money.
// They are the same before and after the handoff.
//
// It promises that:
//   - the result depends only on the parent state and the block, so building a
//     block and importing it give the same root;
//   - a run of blocks gives the state, and the changes, that they give one by one;
//   - a transfer either moves its amount and its fee, or is declined and pays only
//     its fee, or is refused and changes nothing;
//   - a bundle takes all its steps, or is declined and pays only its fee;
//   - money is only ever moved, and leaves the staking account only by a
//     withdrawal, and the burn account never;
//   - a block is its own undo record, since its outcomes say exactly what moved;
//   - an error wraps [ErrInvalid] only if every node would refuse the same thing.
//     Any other error is this node's own trouble, and no verdict. So a block is
//     refused only after the balances that it has read are proved.
//
// Signatures and the replay guard are the caller's to check.
package apply
