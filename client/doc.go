// Package client pays through Larchmont nodes and follows accounts, and believes no node.
//
//	c, err := client.New(client.Config{URLs: urls, Network: file, Checkpoint: client.CheckpointFile(path)})
//
// Paying is two steps, so that a crash between them is harmless:
//
//	transfer, err := c.Sign(ctx, signer, client.Order{Payee: payee, Amount: 1250})
//	// Save transfer, as JSON, with the order that it pays for.
//	status, err := c.Settle(ctx, transfer)
//
// [Client.Settle] sends the same bytes until some node proves the outcome, and never signs. Call it
// as often as you like: a transfer applies at most once. Without proof the error is [ErrUnknown],
// which is not failure. Sign a new transfer only after [rest.Rejected]. [Client.SettleAll] does the same
// for thousands at once, and [Client.Lookup] and [Client.Search] find old payments.
//
// [Client.Follow] reads whole finalized blocks and picks out an account's entries itself, so a node
// can neither invent a payment nor hide one.
//
// Both give right answers even if every node lies, and prompt ones if one node is honest. So does
// [Client.Account], for a finalized balance. What is said of the head, and the calls of a [Node], have no proof.
package client
