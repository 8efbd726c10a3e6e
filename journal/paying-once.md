# Paying once by default

## The problem

`pay --request`, killed and typed again, paid 1,000 for a request of 500, because only `--save` kept the signed transfer. A request that was scanned twice
paid twice. The guide's `client.pay` overwrote its saved transfer if it was run again. A deposit that was run again on a losing branch was paid twice.
A new shop's first refund lacked its fee, was declined, and could not be paid for ten minutes after a top-up.

## The command

The chain applies an id once, and knows nothing of references. So the payer's machine must remember.

| Option | Why not, or why |
|---|---|
| Ask the chain whether the reference is paid | A proved "no" means reading every block, and misses a transfer that is still on its way |
| Derive the transfer from the order and a window of time, as `refund` does | It too must read every block since the first try, and nothing says when that was |
| Need `--again` for every equal payment | No kill could then pay twice. But a script that pays the same rent each month would exit 0 and pay nothing |
| **Keep each transfer, and note when its outcome has been shown** | Chosen. A reference or request is paid once. Any other payment is resumed until it has been shown |

The folder only gains files, each by a hard link that fails if the name is taken. So two runs that sign for one reference at once send the same transfer.
At first so did two with no reference, which [left people unpaid](bugs/pay-equal-payments-at-once-merge.md).

Reasoning against the first design changed it in five places. `TestWhatARepeatOfPayPays` has the first four.

- `pay --again`, killed and repeated, would have paid a third time. So an outcome that was never shown is resumed even under that flag.
- A rejected `--again` would have hidden the payment before it. So all of a reference's transfers are read, and not only the last.
- A repeat after five minutes would have said `rejected` for a payment that this run never tried. So it signs anew on proof of expiry.
- A new `--save` file would have got round the reference. So that file is filled from the folder.
- A run that timed out in a stall, at `included`, counted as shown. Now only one that stops there by design does.

A repeat exits 0, and not 1: a run that is killed just after printing must be repeatable, and an error invites paying in some other way.

What is left: with no reference and no file, a run that is killed between noting its printed outcome and exiting is paid again by a repeat.
Nothing tells that from a second payment. Two machines, or two keys, share no memory. The folder is never pruned.

On real processes, 12 requests were each killed after 0 to 968 ms and then run twice at once. Each was paid once.

## The libraries

One callback stores a transfer unless one is stored, and returns the stored one. Separate `load` and `save` would spare a repeat its unused signature,
but leave the race between two runs to each user. `save` stays optional in `client.pay`, since a page may have nowhere to save.

## Deposits

The command used to drop a saved deposit once the head was past its expiry, or had declined it. Neither is a verdict before the handoff. It now signs another
by itself only after `rejected`, and otherwise asks for `--again`. That flag also frees a key whose deposit was signed on a fast clock.

Builders could leave out a deposit that equals a queued one. That was not built: the second would stay `pending` until it expired, an older miner would take it
anyway, and it now arises only on request.

## Refunds

A decline spends the window's one id. A second id in the same window, say one that expires a millisecond sooner, would be safe among new callers. But the first
release would not recognise it, and would refund again in the next window. So the id stays, and the refund is not sent while every node says that the account
cannot cover it. After a top-up it goes through in one block. If it is declined all the same, a later call waits for the next window, where it used to repeat the old rejection.

Money that is returned with `pay` is still unknown to `refund`: 300 and then the whole of a sale of 1,000 gives back 1,300. Only a rule of the ledger can cap that.
