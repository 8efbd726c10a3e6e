// Package client pays through Larchmont nodes and reads from them.
//
// Paying is two steps, so that a crash between them is harmless:
//
//	transfer, err := c.Sign(ctx, signer, client.Order{Payee: payee, Amount: 1250})
//	// Save transfer, as JSON, with the order that it pays for.
//	status, err := c.Settle(ctx, transfer)
//
// [Client.Settle] sends the same bytes to one node after another until the outcome is final, and
// never signs. Call it as often as you like: a transfer applies at most once. If it runs out of time
// the error is [ErrUnknown], which is not failure. Sign a new transfer only after [rest.Rejected].
package client
