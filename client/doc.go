// Package client pays through Larchmont nodes and follows accounts, and believes no node.
//
//	c, err := client.New(client.Config{URLs: urls, Network: file, Checkpoint: client.CheckpointFile(path)})
//
// A payment is saved before it is sent, so this pays once however often it is called, or killed:
//
//	status, err := c.Pay(ctx, signer, client.Order{Payee: payee, Amount: 1250}, client.SaveIn("payments/invoice-42"))
//
// Without proof the error is [ErrUnknown], which is not failure: call it again. Pay from a new folder only after
// [rest.Rejected]. [Client.PayAll] does the same for a payroll. Their halves are [Client.Sign], and [Client.Settle] or
// [Client.SettleAll], which never sign. [Client.Lookup] and [Client.Search] find old payments.
//
// [Client.Follow] reads whole finalized blocks and picks out an account's entries itself, so a node
// can neither invent a payment nor hide one.
//
// [Client.Account], [Client.Search] and a feed's "now" are fresh: they rest on a finalized block that is dated over 2 s
// after the call, so they take about 3 s, and a node that is cut off gives [ErrNotFresh]. [Config.MaxAge] accepts an older one.
//
// All give right answers even if every node lies, and prompt ones if one node is honest.
// What is said of the head, and the calls of a [Node], have no proof.
package client
