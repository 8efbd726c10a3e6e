# Silent validators retire

## The problem

Version 3 removes nobody, and a change of its rules needs 90% of all stake, while the handoff needs only 80% online. A model that tried the product as an operator would pointed out what follows.
At a guessed 5% lost a year, the rules freeze in two years and finality ends in under eight. A network could even hand off already unable to adopt the cure.
The same model found that an owner could not leave a dead provider, since `validator exit` needed a running node's home.

[Suspension](suspension.md) had solved this in days, and so let 24% finalize two chains ([version-3](version-3.md)). The rule is the same kind of thing, about 90 times slower, and with no way back but a new deposit.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a validator leaves | The ordinary exit | A set change of its own. The exit already waits out the draw's reveals and the churn limit, and no light client had to change |
| A validator with over 1% | Saves up its stake first, at the head of the line | A strict cap never retires it. "The first always passes", as for churn, lets 30% reach a third on day 91 by silencing one validator with 10% |
| The order | Longest silent first | Order of deposit, in which an early depositor could go silent, and pass those who are waiting again and again |
| Where the spans come from | Constants of version 4, in days | A field of the beacon genesis, which a running network could not add. Multiples of `notice_slots`, where a short notice would quietly have cut the 90 days too |
| Who is ready | Only those heard in 30 days | All that ever said so. The 80% could then include the dead, and the change would stop finality |
| When the clocks start | At the handoff, and at the first era of version 4 | At the last sign. Version 3 sends none unasked, so on the day of the change every late upgrader would be years overdue |
| A stay | A memo like the exit's, which counts once an era | One that counts each time has every node hash and store the roll, some 500 kB, for a fee of 1 |

The record gains no field. `KeptAt` and `Saved` take the places that suspension's marks had, which version 3 clears, so its states are the same to the byte.

## Results

| Run | Result |
|---|---|
| Ten years in the registry, with the real spans: 38,497 eras, 100 validators of 1 to 6 stakes, 5% of the first set lost a year | Half was lost, and 47% returned. At worst 9.1% of the set was silent. The rules changed in years 4 and 9, each within nine days |
| `simulate years decade`: the real core and its audit, with an era for a day, 5 of 100 validators lost a year, and an attacker with 10 (one seed, 8 minutes) | Every promise held for 3,654 days. The longest stall was 10 slots. The rules changed twice, and nobody who was there lost a seat |
| `simulate years exodus`: the same, with 14% lost at once and an attacker that censors signs | The rules changed between days 30 and 52. The first two retired a month apart. With 22% lost they did not change |
| Four real nodes with an era of 2.4 s for a day, and two keys of 0.33% switched off (one run) | One retired in era 108. The other, whose owner sent a stay, kept its seat and voted on its return. The Go and TypeScript verifiers followed from the network file |
| An attacker of 33, 30, 25 and 20% that silences one large validator, or many of 1% | No sooner than 4, 13, 28 and 43 months, which is the bound of [consensus.md](../docs/consensus.md#silent-validators) |

## What it does not do

- It does nothing for a third that goes at once. Losses of over 12% a year add up, more slowly than before.
- Real losses raise an attacker's share as surely as forced ones. Only newcomers offset that.
- An attacker can hold up the line by staying silent until just before its turn. It then goes to the back, so a validator waits at most a month for each 1% that was silent before it.
