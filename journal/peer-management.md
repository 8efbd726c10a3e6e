# Finding peers, and finding them again

**Problem.** 3,200 nodes start together from a few boot nodes, on links of up to 400 ms each way, and after a
partition the halves must rejoin although neither is short of peers. libp2p does neither: nothing redials, and
its dial back-off grows to minutes.

## Discovery
The plan was Kademlia alone. But each step of a look-up is a whole new connection (four round trips), and
a newcomer needs only eight random hosts, not the nearest to a key. So the answer to a `hello` carries 16
referrals, and Kademlia is kept for a host that runs dry and for a slow correction of the referrals' bias.
We did not measure the Kademlia-only design; that was decided on round trips.

- The peer table alone, at 3,200 hosts and one boot node (`TestAFullNetworkFormsFromOneHelloEachToTheBootNode`):
  connected, at most 6 hops across, and one hello from each host to the boot node.
- 500 real hosts in one process, started together, on 32 cores with a load average above 200: all had 8 peers
  after 14.5 s, for 122 ms of CPU each. They settled at 8 / 14 / 32 peers (least, median, most), and then cost
  6 ms of CPU a second each.

## Round trips
The chain id is in the name of the security protocol, so no exchange is spent on it, and no code after the
handshake has to ask whether a connection has been checked. Streams are opened without waiting for identify.
By arithmetic a new peer costs four round trips (TCP, negotiation, Noise, hello) and a request one.
yamux's window starts at 4 MiB, not 256 KiB, since at 800 ms a round trip each doubling would cost a third of a slot.

## Healing
Options: reshuffle peers at random (heals in minutes, churns always); stay connected to boot nodes (they melt,
and may be on one side); or remember the lost. We redial lost peers every second beside the target, and let them
displace their stand-ins, so the graph returns to what it was. It costs each node up to 16 failed dials a second.
With seven engine processes and 30–60 ms links, the minority had taken the majority's chain 0.54 s after healing
(`test/e2e/engines`, two runs).

## What went wrong
- The first gossip test published as soon as hosts knew each other's subscriptions, and lost the message in one
  run of two. Our reading: gossipsub advertises a message only outside its mesh, so a peer grafted just after the
  message passed never hears of it. Once meshes had formed, 40 runs of 40 delivered. So gossip is documented as
  fallible, and work blocks are also named in statuses.
- Wrapping a proxied connection, to report the far end's address, made libp2p log an error on every dial.
  Nothing needed that address.
- Handlers could still be running after the host closed, reading a store that was closing. Closing now waits.
