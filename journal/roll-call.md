# The roll call

## The problem

A model that played the coordinator had three of five operators install the day's file. Payments stopped at the threshold, and nothing said whose stake was missing.
`status` called all ten validators late. Yet every node held each host's signed digest of its settings.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where the release and contact go | On a card that the node seals, beside [the record](renewed-host-records.md) | In the claim, which earlier releases and signers could then not verify. A card that an earlier release drops is made up at the next comparison |
| Where it is served | `/v1/roll-call`, which is one node's account of hearsay | More fields in `/v1/validators`. That list is refused while a node is syncing, for good reasons, and a stall is when the roll call is needed |
| Who adds it up | The consensus process groups the answers, and the engine names the files | Either alone: only one hears the hosts, and only the other keeps the files |
| Which file counts as right | The newest signed one | The installed one, by which a laggard's own node would blame everyone else |
| Nodes without validators | Not counted | A crawl, which anyone could inflate |

The release is shown unless `consensus.hide_release` is set. It tells an attacker who is unpatched, but a field that operators must turn on would be empty on the day.
Text is cut down to printable characters before it leaves the consensus process, and again by the command, which may be asking a stranger's node.

## What it lacks

Depositors cannot be called before the beacon genesis is installed. Votes are summed only from over a third of the stake, so below that nobody is called absent.
Every node sends its engine the roll each ten seconds, whether or not anyone asks. That was not timed; it has at most as many rows as the list of validators, which is sent as often.
