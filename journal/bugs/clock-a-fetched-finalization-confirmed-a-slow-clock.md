# A node with a slow clock served a head in the middle of its catch-up

- **Found by** a model that tested the core, once, in `chaos-bare` with eras of 3 slots. It breaks P11 and P14.
- **How it showed.** A node's clock went from 60 s slow to 4 s slow. The node fetched up to the head that a peer had named, block 171, and served that when 192 was final.
  The block was 6.6 s old, and 2.6 s old by the node's clock.
- **Cause.** Certificates from history must not confirm a clock, since history holds a fresh one for any slow clock. But the finalization that comes with a range entered the core as a live vote does.
  Block 171 was the first of the node's first fresh slot. `TooOldToResume` then measured it by the clock that it had confirmed.
  The node probably held no newer certificate because those were of an era whose set it had yet to learn. The logs do not show that.
- **Fix.** The finalization of a range or a checkpoint is marked `Historic`, and confirms no clock. One from gossip or a peer's status still does.
- **Rejected.** Serving no head while the clock `mayRestOnOldWord` would add 2 to 4 s to a start, and a longer range would end that doubt too.
- **Cost.** A node that has caught up may wait one more round for its clock to be confirmed, or in a stall for the next `here` votes.
- **What stays.** A live certificate that is held up for as long as the clock is slow still looks new, as after a cut.
- **Test.** `TestAFinalizationThatComesWithARangeDoesNotConfirmASlowClock`. The tester could not repeat the case on real processes, so it was not rerun there.
