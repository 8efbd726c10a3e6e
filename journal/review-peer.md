# A review as a hostile peer

The attacker has no stake and no hash rate, and any number of identities from four subnets. The review read the
promises, the docs and then the code of `p2p`, `fairshare`, both `catchup` and `peers` packages, `aggregation`,
`txgossip` and `compactblock`. Each finding below has a test that failed before its fix. They are tests of one or two
nodes, or of a pure core: what each would do to a whole network is argued, and was not rehearsed.

## What broke

| Attack | Seen | Fix |
|---|---|---|
| One `hello` whose address has a 16 KB host name, or 3,000 `<` | The node referred newcomers to it, the answer passed its limit, and so every later `hello` was refused. One for each node would stop all new peering | An address is an IP address or a host name of up to 253 letters |
| Open Kademlia streams, and send only a length | 100 MiB allocated for 25 streams of four bytes each. A subnet may open 160 | Lengths are judged before the library sees them, in both directions |
| Queue 500 forged certificates under each new identity | All were checked, though the first earned the ban. Four identities (330 KB) held an honest certificate for 1.3 to 1.6 s, against 12 ms; after the fix, 12 ms | What a banned peer left waiting is dropped |
| Add unknown protobuf fields to a genuine gossiped message | 500,000 bytes went on to the next hop with it, and each node sends some eight copies | Only the topic and the data are passed on |
| Gossip a packet of empty entries | 488 KiB decoded into 31 to 53 MiB, and gossipsub queues 32 packets | All but the data is limited to 16 KiB |
| Be the first three chosen peers to answer a returning engine | A day-old head was served at once, though honest peers came a second later | An old head waits 3 s for the other dials, and up to a minute for a chosen peer's proof |
| Be first with a beacon block, and get banned as it arrives | The block was dropped, after gossipsub had marked it as seen | It is judged all the same |
| Send many packets of gossip at once | 57 to 213 messages of one peer were being judged, where the limit is 8. At 256 in all, gossipsub drops news that it has marked as seen | A message counts from the prefilter on (8 were then judged), and the library's limit is 4,096 |
| Keep giving a node addresses at which a dial hangs | No caller ever stood in, so at a network's first node the attacker was the only chosen peer, and could restart its survey at will | Dials are waited for only 5 s |
| As most of a small network's chosen peers, claim more work for a block that the engine holds | It is never pursued, so it never fails, and the engine never began to serve | Such claims hold a fresh head back for 70 s at most |
| Strip the notarization from a checkpoint's block | The node stored it and served it, which is grounds for a ban | A chain's oldest block is not served, unless it follows genesis |
| Relay blocks first, then answer each fetch with a body that names an unknown era | That is no proof against the sender, so it was asked first again, and the fetch never brought the block | After a spoilt answer the next peer is asked |

Four of these lie between our limits and a library's. The limits were right for the messages that we define, and the
libraries read, decode and forward more than those.

## Choices

- **The checkpoint's notarization** could have been verified instead. But a node that starts from the operator's checkpoint
  does not have the set that signed it. Not serving one block needs no second path.
- **Unproved claims** could have been marked as failed when they name a block that is held. But a liar can also drip invented
  headers for hours, so only a limit in time covers the kind. The price is that a node with a fresh head of its own serves
  it after 70 s if its honest peers' better chain is still not proved. One case of `TestWhenANodeBeginsToServeAMinedHead` said
  "never" for that, and now says 70 s.
- **Messages in gossipsub's queue** could be counted exactly with a tracer, which has some fifteen methods. A count that lapses
  after 100 ms is enough, since the queue waits for nothing but the processor.

## What held, by reading

- Stripping or swapping the notarization of a gossiped block. A compact block's seal covers it. In a whole block a false one is
  a ban, and the true copy has another message id.
- The exchange of shares, which ignores hosts without a record. Censuses and replayed certificates, each of which is checked once.
  Host records, which need both signatures.
- Getting an honest peer banned for flooding: nothing that a stranger sends makes one node send much to another.
- Filling the 4,096 lanes of a stream: new connections allow some 700.
- Holding the consensus layer's one pursuit, since ranges are also asked of the other peers.
- Muting honest senders of transfers, which takes transfers that some pool accepts, and so funds.

A wrong guess: a 4 MiB packet of empty messages was expected to cost over 300 MB. Gossipsub already limits such bytes to 512 KiB.

## Left open, by reading only

- Each new peer of an engine is sent up to 8,192 transfers, some 1.4 MB, outside `serve_mbit_s`. Four subnets can join four
  times a second. The attacker must download as much, but uploads nothing. (Mended below.)
- A returning consensus process can end its survey on the first chosen peer that vouches. With replayed certificates that
  peer can have a head up to 8 slots old served, until an honest peer is heard.
- Four of eight chosen peers can still have an old mined head served, if the honest ones' headers take over a minute to prove.
- Behind `proxy`, a dialled peer's subnet is taken from the peer store, to which that peer can add addresses.
- Sixteen transient connections can take all of a node's places for `gather/2`, which only delays transfers. (Mended below.)

## A second round: what a stranger can draw

Another review took the same part, and asked of each thing that a node sends who can cause it, and at what cost. Limits had been
put on subnets for what comes in, and for the answers of services. What goes out on one-way streams was still limited only for each identity.

| Finding | Seen | Mended by |
|---|---|---|
| Each identity could ask for twice a compact block's transfers, unpaced, and 64 transient hosts could do so of a proposer | Four names in one subnet drew 15.8 MB in 4 s from a host whose pace was 20 KB/s | Such a stream is marked as carrying answers, which are charged to the subnet's 8 MB and then paced |
| Each new name was sent the mempool | The fifth name of a subnet was sent 2.9 MB like the first | The same 8 MB. A welcome that cannot be afforded waits |
| Gossipsub resends a message three times to whoever asks | Three copies | Once |
| Sixteen connections took every place for `gather/2` | The real proposer was sent nothing | Two places for a subnet |

Answers about a compact block could have been refused once the allowance is spent. But after a cut honest peers need whole blocks
for a while, so they are only slowed. A welcome could not be slowed in that way, since it shares its stream with fresh transfers;
nor dropped, since nothing else brings a legacy node's buried ones.

Left open, and listed in [security.md](../docs/limits.md#the-network):

- Abandoned answers. A caller that hung up after 20 ms had 60 answers of 1 MiB made in 1.5 s, where the pace would deliver one. Holding
  its place for as long as the answer would have taken mends that, but honest nodes abandon ranges too, and would then be told `busy`.
  (Since mended by an allowance: a subnet may leave 16 MB unread, which is sixteen such ranges.)
- By reading only: sixteen peers can each have every transfer pushed. A limit for each subnet would starve a network that lies in one. There is now one.
  Answers of under 1 KB are not paced, and strangers can take every listener's place.

Nothing was found, by reading, that stops finality or the handoff other than by filling an uplink, gives a wrong answer, crashes
a node or has an honest peer banned.

## Another round: peers that are first, and then do nothing

| Finding | Seen | Mended by |
|---|---|---|
| **Silent relayers starved compact blocks.** A node had one question out at a time, first to the block's sender, and honest peers were waiting in the same way. One transfer that mempools lack is enough, and a payer can supply it | 200 hosts with real gossip, and 12 attackers that were peers of all: 20 to 84 hosts had the block after 9 s, in seven tries. With no attackers all did, two thirds of them in 0.33 to 0.57 s | Every 500 ms more peers are asked for the same places. Under the attack all hosts then had it, two thirds in 0.65 s with one transfer lacking, and 0.93 s with 500 |
| **Two subnets held both places for checkpoints,** and could at every node. So did pivots and old blocks, and four held those for era proofs | A node 1,100 blocks behind never got one | No service has fewer than eight places |
| Replayed certificates of its own old era made a node that was behind gossip thousands | Its neighbour banned it for flooding | Those of past slots share the allowance of twelve a slot |
| An engine's peer that failed just before the review at 3 s never went last | 30 requests waited for one 73 times | A failure after over a second counts as a stall |
| Half of the chosen peers could have a snapshot begun at a height that only they kept | It chose theirs | Offers count only at the heights where all nodes keep one |
| A transient host that spoke floodsub was relayed all gossip. Copies of up to 8 KB, which is a compact block at the peak, were not limited by subnet | It drew 20 messages of 20; a subnet drew 24 copies | Floodsub is not spoken, and the limit begins at 1 KB |
| Host records were asked of one neighbour at a time, for up to 30 s | With seven silent neighbours of eight, a late node had none after 45 s | The request is hedged |
| Callers could outvote the peers who said that they had pruned, so a node went on trying to replay | In the count alone | Half of the chosen peers are enough |

The first was measured on the exchange and gossip alone, and not on whole nodes. By reading, proposers would have fallen back to blocks of 64
transfers after every four losses, which is far below an ordinary day's load. It needs a network in which a proposer is not linked to every validator.

A node could instead have asked those who sent it later copies of the block. But the attackers send those too, so it would still have had to ask several.
A wrong guess: tiny chunks were expected to multiply a snapshot's requests, but a chunk must be the largest that fits.

Held, by reading: the seal of a compact block, the proofs of how an era ended, stripped or padded signatures on a network file, sums of replayed
shares, and signs of life as a way to have a relayer banned. Twelve silent peers that kept asking to join the gossip mesh of each of 150 hosts did not slow it measurably.

Left open, by reading only:

- A peer that sends true answers at 64 KB a second is never sent last, so four of them can make a snapshot take several times as long.
- A caller can clear its subnet's rests with a pursuit that succeeds, and so hold the consensus layer's one pursuit for 45 s again and again.
- Each new identity may gossip 8,192 signs of life of a past era, and their ids are remembered for a minute. That takes most of a 20 Mbit/s line.

## A further round: what the libraries do unasked

This round read libp2p's code as well as ours. Both of its worst findings were defaults that no line of ours mentioned.

| Finding | Seen | Mended by |
|---|---|---|
| **A block could be censored by sending it first on another topic.** Gossipsub has one list of seen ids for all topics, and an id was the hash of the bytes. It costs an identity for each block | Six whole nodes, and twelve strangers with no delay on their lines (`scenarios/attacks/wrong-topic.toml`, played for 200 s): median wait 20 s, and 62 s with no receipt. With strangers that only took places, p99 was 1.1 s | The id covers the topic. The scenario's p99 is then 1.1 s |
| **Any stranger could leave a node unable to dial a new host.** A gossipsub prune may name hosts, whose addresses went into libp2p's store. That holds a million, and then takes no more | 11.7 MB of prunes in 38 s from a transient host; the next dial failed with "no addresses". By reading, validators could then not reach the next term's aggregators. That was not played on whole nodes | The hosts, and the time to stay away, are cut out of each prune |
| Old certificates that were replayed as partials counted as the router's own work, and so escaped the allowance of twelve a slot | The neighbour of a node that was 2,048 rounds behind banned it | The exception is gone |
| Four chosen peers of eight dripped true ranges just fast enough not to be raced | In the planner alone: 656 ms a block and not 22, where the peak makes one in 750 | A peer that was slow is asked after the other chosen ones |
| A host's word on its own addresses was kept for 15 minutes, at any length | 64 KB for one identity, of which four subnets have four a second | The store takes only addresses that a node can have, and eight for a host |

Held, by reading: tiny chunks, stripped notarizations, short answers of headers and blocks, the router's sums of replayed aggregates, the lanes
of one-way streams, and the decoder of `transfers/3`.

Left open, by reading only:

- Peers that drip ranges in just under 2.5 slots are not marked as slow. The planner then gains a block in about 200 ms.
- Gossipsub has a second store of addresses, which keeps a signed record of up to 8 KB for 15 minutes after its host has gone.
- Callers can try names until they are five of a node's eight upstream peers for transfers. If the other three are the attacker's too,
  that node hears only its neighbours' own transfers, and the rest when they are offered again or gathered.

## A later round: what the libraries never forget

This round asked, of each thing that libp2p keeps for a host, what removes it.

| Finding | Seen | Mended by |
|---|---|---|
| **Any peer could fill a node's memory.** Gossipsub forgets a host when its own stream to that host closes. A peer that refused the stream, and asked to join the mesh 1,000 times in one packet, left 1,000 refusals that were tried again at each heartbeat, for ever | About 100 KB for each identity. Four subnets have four a second, which by arithmetic is 1.4 GB an hour at every node | A request to join counts only while that stream is open, and once in a packet for each topic |
| Such a peer's place in the mesh outlived it | After eight had come and gone, a node no longer took a new peer into its mesh | The same |
| A referral could keep a node from dialling a validator for a day. libp2p resolves all of a host's names before it dials any address | With two names whose server never answered beside the true address, the dial timed out after 15 s, and not 3 ms. We did not play it across a network | A host is dialled at one location, the last that we were given. A signed record is given again at each tick until the host is connected |
| A peer was asked for every id that it announced, and those requests wait for as long as it reads slowly | One packet drew requests for 3,000 ids. By arithmetic, sixteen peers could keep 300 MB waiting | A peer is asked for 256 in a heartbeat |
| Gossipsub keeps a small note for ever of each host that speaks a version before 1.3 | By reading | Only 1.3 is spoken |

Held: sixty strangers who joined the meshes of 60 hosts in turn, whether they then left or twelve stayed. Each of twelve blocks was still pushed
to every host. By reading: altered notarizations, the flood limit on votes as a way to have an aggregator banned, the lanes of one-way streams,
the pulls and allowances of transfers, and network notices.

Left open, by reading only:

- A peer that reads slowly can keep 256 of gossipsub's packets waiting for it, which is some 5 MB of requests for ids that it has announced.
- A short id is six bytes. Someone who can try 2^34 hashes in the second that a full block takes to fill can have a node fetch that block whole.
