# Witnesses to the time

**The problem.** Three of four nodes booted a minute fast, confirmed each other's clocks, finalized the future and rejected a live transfer 58 s early (B5, against P20 and P62).
The fourth was signing the true time all along, and nobody listened.

| Option | Verdict |
|---|---|
| Believe no gap of over 35 s without an operator | Passes B5, and fails eight ordinary tests. No blackout would end unattended |
| Cap each block's step in time | Only delays it. Blocks would gain an hour in two minutes |
| **Let a tenth of the stake that stayed up overrule the clock** | Chosen. A hostile tenth can then force `validator resume` after a mass reboot. That is a halt which operators can end, and a finalized future is not |

## What attacking the design changed

These came from reading the design against the router before it was built. Each has a test.

- **"No older than the last certificate" does not stop replays.** In a staggered blackout the last tenth alive signs `here` after everyone else's last certificate. Anyone can record those votes, and play them back at their own pace.
  Requiring them to advance would bound the halt only by the length of the recording. So a vote counts only from the peer that its signers' host record names.
- **Nor does it show that the signer stayed up.** A machine with no battery resumes from the time at which it went off. A tenth of those would hold an honest blackout.
  No field of a vote could say so, but hosts never sent `Listen`, and the first release takes one from anybody. It now means "I am unsure too".
- **The rebooted win the race.** They confirm each other in two or three slots, and a witness says `here` only after four. Hence seven silent slots.
  Those end early once over nine tenths are heard to be no witnesses, and a single reboot in a working network ends them with the next certificate.
- **Among over 32 hosts, nobody hears a tenth.** Its votes go to aggregators, and to gossip under a third gets the sender banned. Relaying would bring back replays anyway. So the node dials hosts itself, 32 a slot.
  A hundred hosts drawn by stake all miss a tenth with a chance of 3 in 100,000. A sample cannot convict, though, or a hostile twentieth would hold some nodes. It only prolongs the hearing until all have been asked.
- **Dissent that lapsed** would let a cut of seconds finalize the future. It stands until its signer agrees.
- **Dissent that outranked a third** would let a hostile tenth halt a bare quorum whenever one node rebooted. So over a third at the node's time still confirms it.

## What the simulator found

Seed 183 had a bare quorum corrected by 20 s at one moment. Each node then received a vote that another had sent just before, took it for dissent, and so never signed the vote that would have withdrawn its own.
A vote now counts only if its slot began after the jump, so no two nodes can hold each other.

## Not done

Asking was run among 34 whole consensus processes, and among 250 hosts in the router alone. Its cost at 1,500 is arithmetic: 16 handshakes a second each way, for 14 s.
A restart forgets the dissent, and hears anew. Later attacks are in [their own entry](bugs/clocks-a-hearing-with-nobody-there.md).
