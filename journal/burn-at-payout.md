# An accident costs a seat, and a fork costs everything

**The problem.** A conviction burned the whole stake at once. Several honest accidents sign twice: an old disk image, a key that ran elsewhere, a launch on a slow clock.
No node can tell any of them from an ordinary restart, so more guards could not end them.

| Option | Verdict |
|---|---|
| A remote signer | Only moves the record that can be old |
| A lease on the chain | Cannot be taken in a stall, which is when it is needed |
| `validator adopt` before every launch without a record | Ends one accident of the three, and makes each ordinary launch with imported keys wait for its operators |
| **A burn that grows with the stake convicted together,** as Ethereum's does | Nothing up to a tenth, and everything from a third, which is what two final chains take |

## The first design, and the attacks on it
It was: at payout, sum the stake convicted within a withdrawal delay of this conviction, and divide by the set. These attacks were found by reasoning, and each is a test in `forfeit_test.go`.

| Attack | What stops it |
|---|---|
| The first offenders are paid and forgotten before the last are counted | Each conviction raises every unpaid offender's forfeit at once |
| Nobody is convicted twice. So convict 9%, stall the era for a delay so that it keeps its seats, repeat, and then fork for nothing | An offender counts until it is paid, and not for a fixed span |
| Exit, and be convicted a moment before the payout | The delay runs from the conviction too |
| Let the set grow before the evidence comes. Growth by a tenth alone saves a third 13% of its stake | The divisor is the least that the stake has been in the last delay |
| If the divisor were the set of the evidence's era, offend first in the largest | The same |
| A newcomer's accident is measured against a tiny first set | Only the time since it joined counts |
| Ejecting 5% shrinks the set, so that 4.9% more is over a tenth | Offenders stay in the divisor |
| A free conviction passes the limit on exits, which is 1/32 an era | The seat goes at once, but the stake waits its turn, as `ejected` |
| The last validator's exit is due for ever, and the ejected wait behind it | A boundary that would leave nobody lets them go |

**No encoding changed.** A tally for each validator, or a list of convictions, would have needed a migration, and two kinds of checkpoint between peers.
`Burned` already held what a conviction cost. Before version 3 either it or `Stake` is zero, so the larger of the two is the weight, and the smaller is what the payout burns, under every version.

## What it costs
- Up to a tenth of the stake can sign twice for the price of its seats and three weeks without its money.
- An operator with over a tenth on one machine still loses: 43% at a fifth.
- An attacker can raise an accident's burn by offending too, and loses as large a part of its own stake if both are measured by the same set.
- A founder of a network that has grown within the delay is measured by the small set in which it could have signed.

The least stake was the wrong divisor, and [four cases](bugs/registry-the-share-was-of-no-real-set.md) got past it. The share is now the most that the offenders had of any one set.

Convicting 2,700 of 8,192 validators in one block takes 18 ms (`BenchmarkConviction`, on a shared core).
