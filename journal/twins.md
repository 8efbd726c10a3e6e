# One key on two nodes

**The problem.** A new operator started one key on a second node. That node logged that a newer record claimed its validators, went on
signing, and the whole stake was burned 22 s later. A copied home is the hard case: it has the same signing record, the same peer id, and
perhaps the same advertised address, and since BLS is deterministic its votes are the original's, bit for bit.

## Options

| Option | Verdict |
|---|---|
| Stay silent for two epochs and watch, as Ethereum's clients do | 64 s for every restart, against a limit of 8 |
| Look for our key in the first fresh certificate | Free, but a certificate holds the quickest two thirds. A distant twin would never be in one |
| Stop at any vote of ours that we have not cast, at any time | The older node stops too, whenever the newer is quicker |
| Every start signs a challenge, which a twin answers | After a blackout each node would check 1,500 new records, just when it is needed for votes |
| Dial the address in our own record, and ask | Misses a twin behind a firewall, and a copy cannot dial its own peer id |
| **Before the first vote, listen through one participation sample** | Chosen. It costs about 1.5 s, and only when a quorum is working without us |
| **Host records name the run that they outbid** | Chosen, for twins that begin together. Records are signed only when they would change anyway, so a blackout adds none. It replaces the old warning |

Here votes are no evidence: a starting node casts them itself, and one with a fast clock may have cast them for any slot. Blocks are none either,
for the second reason. Both mechanisms only withhold signatures, so rule 12's floors and the model checker are as they were.

## What failed

- **A copy muted its original.** With three of four nodes copied at once, the network stalled for 10 s. Gossipsub drops a peer's stream when another
  comes under the same id, and the loser gives up after a few tries. We had expected only the copy to be deaf. A peer now keeps to the first connection.
- **The twin's record hid the twin.** A record under a new peer id turns aggregators away from the older node, whose votes are the evidence. So a node claims its keys
  only once it votes. That alone was too late in the stall above, where an imported key signed twice before the answer came. It now also claims after a slot with no votes to hear.
- **The answer was held for 5 s,** like any second record for a key. One answer may now skip that.
- **Opening keystores was most of the wait** after a key was added: a stretching of the password for each `validator create` ever run. A folder's keys now share a salt, and a running node keeps the result.

## Numbers

On real processes, four nodes and 25 transfers a second (`go test -tags e2e ./test/e2e/consensus -run SecondNode -twin-tries 52`). The twins were, in equal numbers, a copied home,
a copy that advertised the original's address, a copy without chain data, and an import. All 52 fell silent within 6.4 s of starting, in each of two runs. None had signed anything, and every original went on.
The same test on the commit before (`-twin-program`) lost a key in 3 runs of 3, after 7, 18 and 30 s.
In 200 runs of the simulator, with lost disks and wrong clocks, no honest node saw a twin.

Eight tries of each, on a crowded machine, with keystores of the real cost (`-run ChangesItsKeys -restarts 8`). The node has a quarter of the stake.

| Seconds: median (range) | Before | Listening | And with a head start |
|---|---|---|---|
| From a start to its first notarize | 6.0 (4.5 to 6.7) | 6.6 (5.1 to 7.9) | 5.6 (4.4 to 6.3) |
| From a new key file to the next notarize | 7.5 (5.8 to 9.1) | 5.6 (3.9 to 7.8) | 5.8 (4.2 to 10.3) |
| From a blackout to a new final block | 9.7 (8.1 to 10.3) | 8.9 (7.8 to 10.6) | 9.1 (8.3 to 10.3) |

7.9 s was too near the limit of 8, so a process's start is now counted from before it opens its keystores, by a second at most. It holds the home's lock throughout,
so this is the same as a node that opened them at once and was slow to connect.

The 10.3 s is over the limit. In that try nobody proposed for 5.75 s, which is what five absent candidates in a row would cost, and the node notarized 2 s after the first fresh certificate.
A start waits for one, so it cannot be quicker than the network.

## Left as it is

A silent key stays silent until its node is restarted. Taking over when the twin goes quiet would be a standby, and a twin that is only cut off looks the same as one that has gone.
A keystore that cannot be read no longer stops the process, since that took the node's other validators down with it.
