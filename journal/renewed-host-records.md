# A start costs other nodes no pairing

## The problem

Each start of a validator's node signs a host record with a new run id, which is how twins are found. Every other node checked it with a pairing, listed all hosts again
and rebuilt its roster, which drops the aggregators' rankings. When 170 nodes returned among 3,200, the vote stages doubled, and the median consensus process used 0.4 s more.
A later run with 300 returners confirmed the cause: every consensus process went from 39 to 105 thousandths of a core, 43% of it in those checks and 17% in the lists and rosters.
A plan that nodes [follow by themselves](following-plans.md) would have been worse: every host signs new settings within seconds, which is 1,200 pairings on each node, perhaps in the last minutes.

## Options

| Option | Verdict |
|---|---|
| The validators sign the binding once, and the node signs each run | Earlier releases could not read it, so each host would sign and spread both forms. A remote signer must verify a twin's answer, so that would need the validators' signature anyway. Not built |
| Publish nothing if the directory has our peer and address | A copy of a home has both, and would go unfound. Not built |
| Relay a record unchecked, in the old form | One forgery would get every honest relay banned. And the node's signature does not cover the validators', so any stranger could spoil a record and let it shadow the true one. Not built |
| Check in batches | Hashing to the curve and a Miller loop remain for each record. Not built |
| **Keep the record, add the node's seal over all of it, and put the pairing off** | Chosen. The signer and the twins' rules are untouched, and an earlier release gets the same bytes as before |

`directory/renewal.go` has the rules. The seal also covers the release and the contact of [the roll call](roll-call.md).

## Numbers

`BenchmarkAStart`, three runs each, on a shared AMD EPYC with AVX-512 IFMA. An unsealed record takes the old path.

| One start, in another node's directory | Runs |
|---|---|
| With the pairing | 1,330, 1,401 and 1,474 µs |
| On the seal | 79, 78 and 80 µs |

Most of what is left is one Ed25519 check. By arithmetic, 170 starts cost 13 ms where they cost 240. `TestAReturnerCostsOtherNodesNoPairingAndNoRoster` counts no pairing and no new roster.
The roster's share was not timed apart, and the vote stages were not measured again on thousands of nodes.

With the pairings gone, comparing directories cost more than the records did. A summary had 64 buckets, so while many hosts start nearly every bucket differs, and a node that is learning compares every second.
A node whose directory has changed since its last summary now adds four bytes for each record, and is sent only what it lacks. An idle node sends half a kilobyte, as before.

| `BenchmarkAComparisonInAWave`: 1,200 hosts, 30 unheard at each end | Bytes | Both ends' time, three runs |
|---|---|---|
| Buckets alone | 401,099 | 17.2, 20.4 and 19.7 ms |
| With each record's fingerprint | 43,205 | 3.7, 3.3 and 4.0 ms |

Over half of what is left is the 30 seals. Checking those in a batch is untried.

## What it costs

- An unchecked record carries its basis, and every record its card: some 350 bytes more.
- A node with a neighbour of an earlier release checks what it sends there, so the gain comes as the network upgrades. A stranger can ask as such a neighbour, and bring one node's cost back to what it was, but no higher.
- A host whose address changes at each start still costs a pairing.
- A thief of a node's key alone can misstate that host's settings until a holder of its validators' keys checks the record. It can also make nodes doubt the host, whose records then travel by comparison, in seconds, where they were pushed.

## Wrong guesses

The first design ordered unchecked records like any others. A node's key alone could then have taken the highest sequence number, and kept a signer from ever moving to its standby. So a record that stands in another's way is checked.
Limiting failed checks by time does not work either: nobody can be blamed for one, so a thief would use up the allowance. Hence a doubted host's records come only from senders who vouch for them.
