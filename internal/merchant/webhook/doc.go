// Package webhook delivers the finalized entries of many accounts to merchants' servers, as Standard Webhooks.
//
//	nodes --proved entries--> follower --> queue on disk --> a worker for each account --> endpoints
//
// The follower never waits for an endpoint: it syncs each block's events to the queue, and only then
// moves the cursor. An event leaves the queue once its server has taken it. So a crash repeats some
// deliveries, under the same webhook-id, and never skips one.
//
// Each account's events are delivered in order. One that fails is retried for as long as it takes, and
// holds up only its own account. A backlog costs disk, and no memory.
//
// The cursor file names its chain and its queue, and the queue its chain and its accounts. Nothing is
// delivered until these have been checked, since an event does not say which chain it is from.
//
// # Running it
//
//   - A queue that is missing, damaged, older than its cursor or another cursor's is refused, and so is a damaged cursor file.
//     To move a cursor, delete its file and give --from.
//   - To send a new account its earlier events, run a second process with its own cursor and --from.
//   - An account that is taken out and put back goes on from where it left, and the others wait while it catches up.
//     If no node has those blocks, the run is refused, and says how to pass over them.
//   - A server may be called for all its accounts at once, so allow the process an open file for each, and 512 more.
//     A 429 with no Retry-After pauses the whole URL for up to 16 s.
//   - A secret is "whsec_" and at least 24 random bytes in base64. A bundle's event may be 16 kB long.
//     A payment to oneself is one event, transfer.received.
package webhook
