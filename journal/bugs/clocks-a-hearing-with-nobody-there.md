# A quorum whose network came up late finalized the future, though a witness was up

**Seen.** In the simulator, nine of ten validators rebooted an hour fast, and had no network for a minute. They then reached each other, and 4 s later the tenth, which had stayed up.
All five seeds finalized a block an hour ahead. With the network there from the start, none did. That order is likely, since a machine with no network has no time service either.

**Cause.** The [hearing](../witnesses.md) began when the survey of peers ended, and a survey also ends by timing out.

**Fix.** A hearing runs only while some other host is heard, and begins anew after three silent slots. `TestAQuorumWhoseNetworkComesUpLateStillHearsItsWitness`

**Not chosen.** Waiting to hear a third of the stake would cover racks that come up apart too. But hosts behind firewalls may never hear a third, and a blackout would then never end.

## What the hearing costs a blackout

The simulator did not carry a node's word that it is no witness, so every hearing ran to its end. It does now. Seconds from the start of 20 hosts to finality everywhere, on five seeds:

| Hosts that return | Restarted, so no hearing | Rebooted, before the fix | Rebooted, after it |
|---|---|---|---|
| 20 or 19 | 10.6 to 11.0 | 10.5 to 10.9 | 10.5 to 10.9 |
| 18 | 10.8 to 11.1 | 22.9 to 23.2 | 23.2 to 23.3 |
| 14 | 11.9 to 12.2 | 23.9 to 24.1 | 24.3 to 24.5 |

Four of the seven slots let a witness notice the stall, and could be counted from the machine's boot. That was not built: it would leave 6 s to reach a witness, and among many hosts too small a sample.

## Found on the way

- The guard against a vote that was on its way at a shared correction left out nodes that had just restarted. Those are witnesses too, so each could hold another silent for good. It now covers all that were.
- A hearing that followed the survey kept a stalled network of three waiting for over an epoch, since there the survey takes 8 slots. The two now run side by side.
- Seed 68 under version 3 took 82 s to recover, and neither clocks nor slack were the cause. A bare quorum needed a wiped node, whose one survey had ended 80 blocks short of the finalized one.
  The simulator then surveyed only once, so the node fetched most of the rest by hash, two in a slot.
- Of seeds 1001 to 1300, two broke `live`. Seed 1291 under version 3 was that same crawl, in one node. Seed 1030 was [the known false twin](review-core-a-machine-put-back-after-a-fast-clock.md).
- With all 24 nodes of `blackout` returning, in virtual time at 10 transfers a second, finality came after 9.7 s, and after 9.5 s with the first release. Each is one run.

## Shortening it was looked at again

A tenth that is off looks just like a witness that has yet to reconnect, so every second taken from the hearing is taken from that witness. These were reasoned, and none was built.

| Option | Saves | Why not |
|---|---|---|
| Count the four slots from the machine's boot | 8 s | The last of any third to boot would still give witnesses three slots. But that is 6 s to reconnect where they now have 14, and the price of missing one is a finalized future |
| Have a witness sign `here` as soon as it is asked | 8 s | The same margin. A hostile host could also gather a fresh here certificate while the chain runs, which ends a twin's wait |
| Vote on the stalled round during the hearing | 2 s | Only that round's block is old enough, and its votes need the fresh certificate that the hearing holds back |
