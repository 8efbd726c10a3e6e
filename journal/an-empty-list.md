# Emptying the list of wrong answers

Five wrong answers were still known, and one node looked healthy when it was not. Each had a test that showed it, and now has one that requires the fix. Nothing here was timed.

## A head that may be stale

Two entries had one cause: a head was served, with no mark, beyond what a right clock and a quick chain would allow. So there is now a third state between served and refused.
The head's life is worked out twice. The stretched one decides whether it is served. The plain one, on a clock that is corrected by the peers', decides whether it is marked `stale`.
`included`, `unknown_transfer` and `unfunded` can bear no mark, so they become `pending` or `syncing`.

| Entry | Option | Why, or why not |
|---|---|---|
| A cut as a slow spell ends | Drop the stretch | `slow-links` would [name no head again](bugs/reads-slow-links-had-no-head.md) |
| | **Mark what only the stretch serves** | Until the next block the node sees the same whether the spell goes on or has ended behind a cut. Only a mark is true of both |
| A start on a slow clock | Begin with the worst usual lag | By arithmetic every start would refuse heads for 4 to 8 s, and a clock over 2 s slow would still mislead |
| | Wait until the lag is steady | A backlog that drips at the chain's pace would pass |
| | Ask the time servers | A node may have none |
| | **Use the offset from the peers' clocks** | The survey already times it by round trips, before any lease. Lying peers can then have heads marked, but not refused |

The outside check then met such a head, 2.4 s stale, and the promise allows none, marked or not. So a head that is old by the peers' clocks is now refused. Most of a node's chosen peers could cut it off anyway.

A lease can overtake the report that has the offset, so heads are also marked for the second until that comes. **Left:** headers and proofs of finality have no mark, as in a stall, and peers that share the slow clock do not show it.

## Clocks that went fast one by one

Late votes confirmed a clock unless the time servers contradicted it. But a vote shows only that its own slot has come, so they now confirm no validator's clock.
The known test had only jumps, and a first design heeded only a jump, which the monotonic clock shows. That would have left reboots, which have the same fault.
**Cost:** a validator that reboots on a line where all votes are over 2 s late, and whose servers do not answer, waits for its operator. A node with no keys signs no time, and goes on as before. Three of the core's tests had relied on late votes, and now hear time servers first.

## Equal bundles

With no salt, equal orders differ only in their expiry, of which there are 3.6 million at the very most. Processes that do not talk cannot share those out, so something must be added, or refused.

| Option | Why, or why not |
|---|---|
| A salt, or the hash of a name, in the memo | The parties agreed on that memo |
| A wider scatter, or asking the nodes | It would be rarer, and still silent |
| A random signature, to compare with the final one | Hardware signers make none, and a party that signs again could have another pay twice |
| **Refuse a given reference, unless the order says that it and the memo name no other** | Chosen. `pay` already has that rule. Deposits had the same fault, and steps that the ledger takes once do not |

**Cost:** a program that gives such a bundle a reference must add one field. The library cannot check that it is true.

## A unit over the addresses

No list of units can be whole, so the rule is that of titles: a heading with any word that is not known to be a plain label is refused until `--ignore` names it. `Memo (¢)` and `Currency €` had the same fault, since only their letters were compared.

## Engines that have only each other

| Option | Why, or why not |
|---|---|
| Notice that transfers wait while blocks have room | It takes some first, and anyone can send ones that no block will hold |
| A field in the status | The second release would ban the sender |
| Count hops to an engine that has validators | One small validator in the island, whose turn comes every six minutes, would hide it |
| **Count hops to an engine that built in the last 16 s** | Chosen. One byte is sent when the count changes. Silence counts as a path, so older peers raise no alarm |

An island counts to 16 and then waits 16 s, so it takes transfers for up to 50 s after each block of its own. In a stall nobody builds, and the rule is off. So it is before the handoff, when such engines get no blocks from outside and stop for that.
