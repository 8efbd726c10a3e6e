# Refunding by the ledger's step

The first release's `refund` is a plain transfer, which the ledger does not count among a sale's refund steps. Refusing it once a step was final closed one order of events.
A step that came later, or at the same moment, was still paid, so 1,300 of a sale of 1,000 could come back. For a sale of version 3 the call now sends a step itself.

| Design | A sale of a month ago | Callers at once | In a flood |
|---|---|---|---|
| Keep the ten-minute windows, and put a step in the transfer | Reads every block since, at 180 bytes a transfer | One fee | A raise, and up to ten minutes |
| Sign an ordinary bundle, with a new id each time | One block | A fee each, and one more for every repeat | Sign again |
| **Read the ledger's rows first, and sign a bundle that callers share** | One block and three row proofs | One fee if their quotes agree, and none for a repeat | Sign again after a minute |

Only the last was built. Safety no longer rests on callers agreeing, so the shared expiry (the end of the next window) only saves fees.
The rows are read from a fresh block, which adds about 3 s to a refund. Without that read a repeat would pay a fee to be declined, and could not tell why it was.

The three rows come from separate calls, so they may be of different blocks. The reference's mark is read last and must be of no older block. In the other order a second till could see
the total that the first had raised, miss its mark, and say that nothing was left to refund.

A mark does not say which bundle made it, and a repeat must name that. So the bundle carries the step's reference as its own, and a search by reference finds it.

A whole refund returns what is left, under a reference that follows from the sale's id. If a part overtakes it, it is declined, reads again and returns the rest.

A sale from before version 3 keeps the plain refund, since an earlier release may have paid that already, or may be paying it. The libraries refuse to refund such a sale in part.

## A part of a sale with several steps

The ledger marks a reference for each step, so the libraries refused such a part: a repeat might have put it on another step. It now takes from the steps in order, in one bundle, after reading every total and then every mark.
Two callers who begin at the same step share its mark. If they begin at different ones, one saw the earlier step used up and unmarked, and totals only grow, so the other's bundle can never apply.
Steps from several payers are still refused, since nothing says whose part is meant.
