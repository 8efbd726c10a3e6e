// Package fetch gets things from whichever peers deliver best. Each process has one [Fetcher], and all that it
// asks for while catching up goes through that: blocks, headers, checkpoints and the chunks of a snapshot.
//
// A caller states a [Want]: how badly it is needed, about how large it is, and who may have it. The fetcher
// decides when to ask, whom, and when to ask another as well. It goes by three things.
//
//   - One queue, ordered by [Need].
//   - One budget of bytes in flight, which is what the line has been seen to bring in five seconds. The rate is
//     measured as BBR measures it (Cardwell and others, 2016), by what arrived and not by how long one answer took.
//   - One score for each subnet, in verified bytes a second. A piece goes to the peer that would send it soonest.
//
// A second request for the same thing is the hedged request of Dean and Barroso ("The Tail at Scale", 2013). But an
// answer that is slow because our own line is full gains nothing from a second copy. So, as in TCP's RACK (RFC 8985),
// an answer is late only if the line has room, or a later request has been answered first.
//
// It promises that:
//   - What something waits for is first asked for at once, whatever else is in flight.
//   - A peer that fails delays nothing. One that is silent while the line has room delays a want by one
//     [Config.Patience], and is then asked last for two minutes. One that drips delays it by ten at most, unless
//     it sends over 1 Mbit/s and a second request has lately been tried in vain.
//   - Answers that share a narrow line do not all time out together. Of those that would take over 15 s, one is kept,
//     and the others are asked for again when there is room.
//   - A slow answer is still taken if it comes first, and no want is put off for ever for another's sake.
//   - A want ends once all its sources have failed, however many new names they call under.
//   - A claim, or bytes that fail their check, earn a peer nothing.
package fetch
