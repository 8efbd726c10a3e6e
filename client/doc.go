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
//
// # What it takes of a line
//
// A counted account's feed takes about 6 kB for each payment, and 1 MB a day, from each node. Its list or statement takes
// 1.4 kB for each entry, from the start of the period's first day in UTC. Whole blocks, at 180 bytes for each transfer on the
// chain, are read for the time before counting began, for a feed of several accounts, for a block that gives the account
// fees or a withdrawal, and for a period with over 200,000 entries. The largest block needs 200 kbit/s.
//
// A payroll takes 400 bytes up and 4 kB down for each transfer, at each node. If a line cannot bring a batch's
// receipts down in 13 s, name one node, or settle fewer at a time.
package client
