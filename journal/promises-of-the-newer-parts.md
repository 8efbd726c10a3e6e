# What the newer parts promise, and leads that nobody has tried

Two models that had not written those parts listed these from the documents at e175370b.

## Clients

As of e175370b. Sources: docs/bundles.md, docs/merchants.md, docs/going-live.md, CHANGELOG.md, the SDK's README, and help. Finds call them CP1 and so on.

1. A bundle's steps (up to 16) all apply or are all declined, at most once. A declined one costs only its fee. It needs every signer's signature.
2. A bundle is one entry, with its steps, in the feed of its payer and of each account that a step names. Its webhook is `bundle.applied`, of up to 16 kB.
3. Its fee is its weight times the minimum, with 2 more for a refund and 1 for a count.
4. A hold ends once: captured (up to its amount, by the deadline) or released by its taker, or returned by anyone after the deadline. The rest goes to its owner.
5. `hold show` proves at a fresh block that a hold is open (0) or not (2), or exits 3. A kept receipt names a hold after history is pruned.
6. `hold` and `count` are saved and repeated as `pay` is. With `--sponsor` another key pays the fee, and `--split` pays all or nothing.
7. The ledger pays a refund's reference once for a sale, and refunds never pass the sale, from any number of tills with nothing saved. `refund` with no amount returns what is left.
8. `refund` exits 0 if it has been paid, now or earlier; 2 only if less is left or the reference returned another amount; 3 if time ran out or the account cannot cover it, and then goes through after a top-up.
9. A sale from before version 3 is refunded only whole, and once.
10. `pay` always saves before it sends, and pays a reference or request once, even under a new `--save`, unless given `--again`. Another amount or memo under it is refused.
11. No transfer that these tools sign outlives its request. Requests are read as a scanner delivers them, and alike by the command, Go and the SDK.
12. `request wait` exits 0 on one proved transfer with the reference and at least the amount, made before or during the wait; the search begins a minute before `issued`. It exits 2 only on proof that none paid up to the expiry, and names those that were too small; else 3. One honest node is enough.
13. A slow clock is mended by a proved block, a fast one is named, and `--start` signs for the hour after a time.
14. A counted account's count rises by exactly one for each entry of its feed. `count` is safe to repeat.
15. Feeds, webhooks, lists and statements of a counted account read only its entries, with the same cursors. No node can omit, alter or invent one.
16. Balances, lists, statements and `now` are fresh: they lack nothing that was final when asked, or say in 10 s that they cannot tell (exit 3). `--max-age` relaxes that.
17. `find` exits 0 for a whole list, whatever the nodes do; 2 if there is no such transfer; 3 if entries may be missing. `--since` looks only at blocks from that time on.
18. No feed passes over pruned blocks.
19. A statement has a line for each step that concerns the account, and no balance wraps. `books` and `ofx` have a signed line for each payment and each fee, in the stated zone's days.
20. `payroll`, `PayAll` and `payAll` pay each row once, equal rows too, through crashes and simultaneous runs, and sign an expired row anew up to eight times. `Pay` and `pay` with a save are safe to repeat.
21. Webhooks heed `Retry-After` and 410, sign with two secrets at once, refuse a damaged queue or cursor, and give each account its own worker.
22. A crash ends by SIGABRT, and a signal or unprintable outcome gives exit 3.

## Operators

1. A signer opens no port to the network, and signs for one node at a time. Each end of the link accepts only its pinned id. [validators: A signer…]
2. If the served node dies, hangs, falls behind or is cut off, the signer moves, and votes resume in about 4 s (11.4 s at most, as measured). After its own restart they resume in about 8 s. [same]
3. A node cannot read its signer's keys, nor get them slashed unless they are a quorum. It can withhold votes for under 15 s at a time. [same]
4. `status` says `standby` on a node that is not served, and exits 2 while the signer is not connected. Metrics say which node is served and answers, and count moves. [same]
5. `validator deposit`, `export`, `import`, `adopt` and `fees` work in a signer's home; `status`, `list` and `exit` in a node's, with `--validator`. A validator's home can become a signer's. [same]
6. `status` and `/readyz` pass only once the node's validators may finalize, so either can pace a rolling restart. [runbook: Upgrading the program; api]
7. `import` takes an export, an EIP-2335 keystore or a folder of them. A move that stalls the chain ends that stall if it took under a third of the stake, and over a third stayed. [validators: Moving…]
8. A key with no record signs nothing while its node hears under a third of the stake, and launches no beacon chain until adopted. [validators: Keys with no record]
9. Fees go to the key's own account, else `fee_account`, else the owner. A key's own needs no restart and moves with it. A customer's fees go to the customer. [validators: What validators earn]
10. An import reads the CSV forms that are listed, refuses the others by line, and writes nothing until there is no error. It checks `--supply` and `--root`, in under 1 GB of memory. [launching: The CSV]
11. A node with no state file, or a damaged one, fetches the accounts, checks each chunk, resumes after a restart, and says `syncing` until done. [launching: How a node…]
12. `node export` gives the last finalized balances from a running or stopped node, with stakes, payouts and deposits back at their owners and the supply unchanged. Nodes agree at one `--height`, and its import has the printed root. A store older than what the node called final needs `--height`. [launching: Exporting]
13. Holds stay open in a network that is launched from an export, and the same terms end them. [bundles: Holds]
14. The first release's stores open as they are. Waiting transfers move to `mempool/` at the first start, outlive a deleted `engine/`, and are in backups. Each part checks both stores' formats before it starts. [CHANGELOG]
15. `pending` means synced to disk, and kept until it is final or has expired. [api: Paying]
16. "To go back, install the earlier package." [runbook: Upgrading the program]

## Leads

- A miner with a fast clock may delete live pending transfers before the handoff (`endedMs`). [It did](bugs/mempool-a-miner-with-a-fast-clock.md).
- `stillHolds` may mine an invalid block across midnight on a chain that has counted accounts. [It did](bugs/miner-a-stopgap-across-midnight.md).
- After a blackout, the tail of a backlog drained at about 1,024 a block, so a larger one may expire while blocks have room. [It does](bugs/mempool-a-vast-backlog-at-one-node.md).
- A full disk under the mempool's log, or under a signer; wrong clocks on a signer; one-way cuts between it and its nodes.
- `request wait` for an uncounted account on a busy chain may never finish its search. One request in ten with a life of 2 s was rejected though paid at once.
- Go's `Pay` and `PayAll` take no cosigners, and save an incomplete bundle before they refuse it.
- `widen` in the handoff's plan still counts pauses in its wider samples.
- One stray `.json` among a signer's keys fails `/readyz` on all its nodes. A repeated `hold capture` advises `--again`, which it lacks.
- The audit's "and is final" may fail if a payment becomes final, unseen, just before a blackout: `pay` then hears of it before any status names it.
- `alerts.yml` lacks the two alerts for a signer that the documents advise.
