# A review by a miner with a third of the hash rate

The reviewer had not seen the audit. It played a miner that loses its income at the handoff, with any number of identities in four
subnets and an ordinary payer's money. Everything below was done in unit tests and models; no network of processes was run.

## What broke, and was mended

**A lucky private chain made nodes say `syncing`, and so refuse transfers.** Headers that proved a lead of 6 blocks stopped a node, and
their bodies could be withheld. We had put that at under 1% of the time, which forgot that honest blocks lose time in travel and
private ones do not. In a model of two million block times, the miner had that lead for this share of the time:

| Delay, in block times | 0 | 0.25 | 0.5 | 0.75 |
|---|---|---|---|---|
| At the honest difficulty | 1.5% | 3.3% | 9.1% | 27% |
| Raising its own difficulty | 2.1% | 5.3% | 15% | 38% |

A deadline for the bodies would not help, since at small delays a lead lasts only two or three block times, and comes often. Ignoring
such proofs would let a minority that has been cut off serve its own chain while it fetches the real one. So the first still stops the
node. For the next hour it takes 24 blocks, but only while the head is fresh and most chosen peers are level with it. The price is that
a second cut within the hour, of under 24 blocks, is not noticed until the fetch ends or those peers move.
A miner that is half of a node's chosen peers gets the old figures there. `TestAMinerThatShowsItsLuckyRunsKeepsANodeFromServingOnlyRarely`
drives the real rule at a delay of 0.5: 8.8% before, and 0.7% now.

**Mempools could be filled with fees that nobody could collect.** A peer's transfer could expire up to 30 s beyond the hour, to allow for
clocks. No block may include it during those 30 s, yet it displaced honest transfers, had new ones refused and raised the suggested fee.
Meanwhile the payer could move its money away. The allowance is gone. An honest transfer that lives for the whole hour may now be refused by
a peer with a slower clock, until its node offers it again.

**Twelve identities crowded out an honest compact block,** with one false copy each, since places were shared by identity. They are now
shared by subnet.

**While the head stood at a terminal block, cheap blocks were taken without limit.** Terminal rivals were counted, but the blocks just below
them were not. The test had 150 taken, at about a ninth of the head's difficulty, and each could have been full. Now 128 are, in all.

## What broke, and is only published

The first two have [since been narrowed](siblings-and-private-forks.md).

**A sibling can always outweigh the tip,** since the heavier wins and a miner chooses its difficulty. Doing so whenever the tip is honest
gives a third of the hash rate 41 to 46% of the chain (`work/race_test.go`). Selfish mining already gives about as much. A margin in fork choice
would stop it, but then honest siblings would stay tied until the next block. Only fees are at stake, so we left it.

**Depth is worth less than it seems.** Each private block may be a fifteenth harder than the last, so a fork's work rests on its last few
dozen blocks however long it is. In a model without delay, a miner that gave up when 20 behind found a block that would undo 60 or more
1,266 times in three million block times, against 35 at a steady difficulty. Nothing calls depth final, but the deposit block should be buried deep.

By reading only: a miner that holds back a block which empties its account can flood mempools with high fees for a moment, and pays them only
if it loses the race.

## What held

- A gossiped block has one encoding: 800,000 paddings and shifted offsets gave no second.
- By reading: an honest relayer of an invalid block is not banned, by gossip or by a later fetch; miners rest only for a block that took real
  work, and every path ends the rest; a stored fork whose first block turns out invalid cannot be executed or crash the node; a backlog of
  expiries costs a header at most 32,768 gaps; filling the stake queue costs what is published.
- We found no way to have an invalid block served, or two terminal blocks settled.

## A second round

Another reviewer, who had not seen the above, went through the stopgap blocks, the difficulty rule, mined fork choice and the catch-up planner.
All three defects were dates that a miner chooses and that the node believed too soon. Again no network of processes was run.

**One invalid block could stall every engine for minutes.** The replay guard ran before the check of expiries, and an expiry says which hour
of history it reads. The first read of an hour after a start checks that hour's whole index. So a block with one expiry in each past hour had all of history
checked while no other block or payload could be imported. With 12 hours at 10 transfers a second that took 0.7 to 2.2 s, against 0.03 s, and a node in the work era keeps
everything: by extrapolation, ten weeks would pass three epochs. It worked once for each start of a node. An expiry of zero, which to the index means "not known",
worked every time: 13.7 s against 0.2 s on a week of history without hints, and 0.7 s with them. A proposer could do the same. The expiry is now checked first.

**The limit on lucky leads could be bypassed.** It applied only to a head with a fresh date. A miner that is far ahead can replace each honest block with
a backdated one. In the model above, at a delay of 0.5, nodes then said `syncing` 4.4% of the time. A head that has lately come now counts as well as one that
is lately dated, which gives 0.3%. The model keeps the difficulty steady. A miner that raises it makes long gaps more common, and would get somewhat more.

**A backdated terminal block stopped every node from serving** until the first payload was final, with advice to fetch another network file. It looked like a
block that validators had ignored for 8 slots. A node that was serving when the block came now counts those slots from then.

**Left.** A winning fork of three full blocks is too large to execute beside the head, so nodes said `syncing` for 0.5 s; with 8,000 transfers in each, never.
Executing more in memory would only raise the size that it takes, so it is published. Two more are by reading alone. A refused block can be gossiped again each
minute, and holds miners for one check of its signatures if the head has not moved. And a peer that relayed the child of an invalid block is asked for
that block twice a second, until it relays another orphan.

**Held, by reading.** A stopgap on a parent with false expiries, outcomes or queue cannot crash a miner, and one on a valid parent is valid. No honest peer is banned
for a shared leg or a relayed block. A withheld leader holds up no walk for long. Going back from an invalid fork cannot fail.

## A third round

A third reviewer played a hostile miner against whole nodes, and went through the planner again.

**A winning fork of three heavy blocks had every node refuse transfers.** This was published above, but it is within a miner's means: by arithmetic,
a third of the hash rate has such a fork every minute or two. A node cannot serve while it is between two heads, yet the old head is the head until the
fork's last block has proved valid, and a published moment outlives later commits. So the import of a work block now publishes nothing until it is
over (`chain/quiet.go`). Miners go on hashing meanwhile, too. The old state costs memory for each commit, so after 80 blocks or 16 full blocks' transfers
the node says `syncing` as before. We could instead have held each submission until the move ended, which costs no memory, but leaves reads and miners stopped.

**Old work, shown again and again, kept a node from catching up.** One long walk ran at a time, the one that proved work fastest. We had supposed that
invented headers are cheap ones. But a miner can do 1,000 blocks' work once, on a chain that hangs from nothing, show it in its first answer, sit on the
next request, and begin again. Three identities kept a node that was 1,224 blocks behind at height 0 for all five minutes of the test. Charging a subnet
for its failed walks would only have raised the price. Now each subnet has a long walk, and walks that have met share one, so twenty honest subnets
cost the same 27,393 headers for a chain of 20,480 as before. Hostile subnets can each draw one request at a time, as their short walks always could.

**Left, by reading alone.**

- The queue of deposits fills at 8,192 of the ledger's minimum, whatever `min_stake` is, and nothing leaves it before the handoff. That stops the handoff
  if the validators have not yet deposited. It takes money and not only fees, and is now published more exactly. A minimum that is set in the genesis would mend it.
- Forged copies of a miner's own block can push an honest block out of the ten that are being reconstructed, in the moment when its date is the nearer to now.
  The honest one is then fetched whole, up to 4 s later.

**Held.** Twelve runs of seven whole nodes through the handoff, with a miner of 32% that mined in private and backdated its blocks, dated them just ahead,
made them all invalid, or mixed all of that with leaving blocks out and sending them out of order. Every promise held. Those runs were in virtual time with
empty hostile blocks, so they say nothing of costly bodies, and that miner is not kept in the lab.
