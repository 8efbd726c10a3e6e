package modelcheck

import (
	"bytes"
	"fmt"
	"slices"
)

// The weakenings of version 4's way back for a key with no record.
const (
	AdoptedAtWill        Weakening = "a key is adopted, and joins on plain here votes"
	JoinedKeysWaive      Weakening = "a key that has joined a round waives it too"
	EveryHereWaives      Weakening = "every here is a waiver"
	WaiverDoesNotBind    Weakening = "a waiver is forgotten, or a plain here counts as one"
	AThirdWaives         Weakening = "exactly a third of the stake can waive a round"
	JoinerFinalizesEarly Weakening = "a key finalizes in the round after the one that it joined"
	NextSetIgnored       Weakening = "votes past a boundary need not block the next set"

	Fork       Flaw = "a finalization beside the notarization of a rival"
	NoFinality Flaw = "no round can be finalized"
)

// Waivers asks whether lost signing records can fork a chain under version 4, which a [Case] cannot, since it has only one loss.
//
// Each position is watched in a search of its own. Later positions cannot affect it. Earlier ones need no rivals, and no
// finalize, which only binds its signer. A restart with the record intact is no event, since a waiver is synced like a vote.
type Waivers struct {
	Validators, Dishonest int
	// Losses is how many records are lost, at any moments.
	Losses int8
	Rounds int8
	// NextEraRounds follow with a set in which the first validator has given way to a new one. Every round before them is
	// past the boundary, and anybody may come upon the closing finalization at any time, or never. A key that has joined
	// the last of those may have got its record before it does.
	NextEraRounds int8
	// Narrow keeps a large case in reach. The era's rounds before the watched one were notarized long ago, and get no more
	// such votes. The rival gets none until its round is finalized. Neither the leaver nor the newcomer loses a record.
	Narrow bool
	// Slow makes each round last so long that every validator says here in it.
	Slow      bool
	Weakening Weakening
	Want      Flaw
}

// WaiverCases lists the rules as they are, where their assumptions end, and then each way of getting them wrong.
func WaiverCases() []Waivers {
	return []Waivers{
		{Validators: 3, Losses: 1, Rounds: 3},
		{Validators: 4, Losses: 2, Rounds: 2},
		{Validators: 6, Losses: 3, Rounds: 1},
		{Validators: 6, Losses: 3, Rounds: 2, Narrow: true},
		{Validators: 7, Dishonest: 1, Losses: 1, Rounds: 2},
		{Validators: 3, Losses: 1, Rounds: 1, NextEraRounds: 2},
		{Validators: 4, Losses: 2, Rounds: 1, NextEraRounds: 1, Narrow: true},
		{Validators: 4, Losses: 2, Rounds: 1, NextEraRounds: 2, Narrow: true},
		{Validators: 3, Losses: 1, Rounds: 1, Slow: true},

		{Validators: 6, Dishonest: 1, Losses: 1, Rounds: 1, Want: Fork}, // Together they are a third.
		{Validators: 3, Losses: 2, Rounds: 2, Want: Fork},               // They are a quorum.

		{Validators: 4, Losses: 2, Rounds: 1, Weakening: AdoptedAtWill, Want: Fork},
		{Validators: 6, Losses: 3, Rounds: 2, Narrow: true, Weakening: JoinedKeysWaive, Want: Fork},
		{Validators: 3, Losses: 1, Rounds: 1, Slow: true, Weakening: EveryHereWaives, Want: NoFinality},
		{Validators: 4, Losses: 2, Rounds: 1, Weakening: WaiverDoesNotBind, Want: Fork},
		{Validators: 6, Losses: 2, Rounds: 1, Weakening: AThirdWaives, Want: Fork},
		{Validators: 3, Losses: 1, Rounds: 2, Weakening: JoinerFinalizesEarly, Want: Fork},
		{Validators: 3, Losses: 1, Rounds: 1, NextEraRounds: 1, Weakening: NextSetIgnored, Want: Fork},
		{Validators: 4, Losses: 2, Rounds: 1, NextEraRounds: 1, Narrow: true, Weakening: NextSetIgnored, Want: Fork},
	}
}

func (c Waivers) String() string {
	text := fmt.Sprintf("waivers among %d validators (%d dishonest), %d lost records, %d rounds", c.Validators, c.Dishonest, c.Losses, c.Rounds)
	if c.NextEraRounds > 0 {
		text += fmt.Sprintf(" and %d of a new set", c.NextEraRounds)
	}
	if c.Narrow {
		text += ", narrowed"
	}
	if c.Slow {
		text += ", all slow"
	}
	if c.Weakening != "" {
		text += ", if " + string(c.Weakening)
	}
	return text
}

// Search watches each position in turn, until it finds a flaw. It leaves [Result.Case] empty.
func (c Waivers) Search() (all Result) {
	all.Complete = true
	// With a new set only its own rounds are watched, since the cases without one cover the others.
	for watched := min(c.NextEraRounds, 1) * c.Rounds; watched < c.Rounds+c.NextEraRounds && all.Flaw == None; watched++ {
		s := watch{Waivers: c, watched: watched}
		result := explore(model[keys]{successors: s.successors, flawIn: s.flawIn, complete: s.complete})
		all.Flaw, all.Trace, all.States = result.Flaw, result.Trace, all.States+result.States
		if all.Flaw == None && !result.Complete {
			all.Flaw, all.Complete = NoFinality, false
		}
	}
	return all
}

// A key is one honest validator. Its fields are bytes, so that keys sort quickly.
type key [keyFields]byte

const (
	at        = iota // Its position.
	lostAt           // Which of the world's losses was its own, while it waits.
	joined           // It has no record, and has joined its round.
	barred           // It may not finalize the watched round: it has waived it, notarized the rival, or may have done either.
	notarizes        // All that it has really signed, as a [blockSet].
	finalizes
	// For each position, how many losses there had been when it last signed a waiver there, and when it last notarized.
	// That shows for whom the vote is fresh.
	waivedAt
	votedAt   = waivedAt + positionsMax
	keyFields = votedAt + positionsMax
)

type keys struct {
	of     [votersMax]key
	losses byte
}

// watch is the search of one position.
type watch struct {
	Waivers

	watched int8
}

func (s watch) honest() int { return s.Validators - s.Dishonest + int(min(s.NextEraRounds, 1)) }

func (s watch) inSet(i int, position int8) bool {
	if position < s.Rounds {
		return s.NextEraRounds == 0 || i != s.honest()-1
	}
	return i != 0
}

// count adds the dishonest, who have signed everything, to the members of a position's set that pass a test.
func (s watch) count(w *keys, position int8, passes func(int, *key) bool) int {
	votes := s.Dishonest
	for i := range s.honest() {
		if s.inSet(i, position) && passes(i, &w.of[i]) {
			votes++
		}
	}
	return votes
}

func (s watch) isQuorum(votes int) bool { return 3*votes >= 2*s.Validators }

func (s watch) blocks(votes int) bool {
	return 3*votes > s.Validators || s.Weakening == AThirdWaives && 3*votes == s.Validators
}

func (s watch) notarized(w *keys, b block) bool {
	return s.isQuorum(s.count(w, b.position(), func(_ int, k *key) bool { return blockSet(k[notarizes]).has(b) }))
}

func (s watch) complete(w *keys) bool {
	return s.isQuorum(s.count(w, s.watched, func(_ int, k *key) bool { return k[finalizes] == 1 }))
}

func (s watch) flawIn(w *keys) Flaw {
	if s.complete(w) && s.notarized(w, rivalsAt(s.watched)[1]) {
		return Fork
	}
	return None
}

// isOpen reports whether a certificate can take a key to a position.
func (s watch) isOpen(w *keys, position int8) bool {
	return position == 0 || position == s.Rounds || s.Narrow || s.notarized(w, rivalsAt(position - 1)[0])
}

// movedTo gives a key that has joined its record, once it is past that round.
func (k key) movedTo(position int8) key {
	if int8(k[at]) != position {
		k[at], k[joined] = byte(position), 0
	}
	return k
}

func (s watch) successors(w *keys, visit func(step, keys)) {
	for i := range s.honest() {
		was := w.of[i]
		if i > 0 && was == w.of[i-1] && s.NextEraRounds == 0 {
			continue
		}
		become := func(verb string, b block, k key) {
			next := *w
			next.of[i], next.losses = k, max(w.losses, k[lostAt])
			s.normalize(&next)
			visit(step{verb: verb, block: b}, next)
		}
		if k := was; int8(w.losses) < s.Losses && (!s.Narrow || s.inSet(i, 0) && s.inSet(i, s.watched)) {
			k[at], k[lostAt], k[joined], k[barred] = 0, w.losses+1, 0, 0
			become("loses its record", genesis, k)
		}
		for position := int8(was[at]); position <= s.watched; position++ {
			switch k := was.movedTo(position); {
			case !s.inSet(i, position) || !s.isOpen(w, position):
			case k[lostAt] > 0:
				s.comeBack(w, k, become)
			default:
				s.vote(w, k, become)
			}
		}
	}
}

// comeBack is rule 12 ("Starting") for a key with no record.
func (s watch) comeBack(w *keys, k key, become func(string, block, key)) {
	position, b := int8(k[at]), rivalsAt(int8(k[at]))[0]
	fresh := func(field int, set int8) int {
		return s.count(w, set, func(i int, other *key) bool { return s.inSet(i, position) && other[field+int(position)] >= k[lostAt] })
	}
	placed := k
	placed[joined], placed[lostAt] = 1, 0
	// In the next era it needs another fresh certificate, and sits out two rounds of finalizing again.
	if s.watched == position || s.watched == position+1 && s.Weakening != JoinerFinalizesEarly || position < s.Rounds && s.watched >= s.Rounds {
		placed[barred] = 1
	}
	if s.Weakening == AdoptedAtWill {
		here := k
		here[waivedAt+position] = w.losses
		if become("says here at", b, here); s.isQuorum(fresh(waivedAt, position)) {
			become("joins on here votes at", b, placed)
		}
		return
	}
	nextToo := func(field int) bool {
		return s.NextEraRounds == 0 || s.Weakening == NextSetIgnored || s.blocks(fresh(field, s.Rounds))
	}
	if s.blocks(fresh(waivedAt, position)) && nextToo(waivedAt) {
		become("joins on waivers at", b, placed)
	}
	if position < s.watched && s.isQuorum(fresh(votedAt, position)) && nextToo(votedAt) {
		become("follows a fresh notarization of", b, placed.movedTo(position+1))
	}
}

// vote is rules 6, 7 and 11: "Notarizing", "Finalizing" and "Here".
func (s watch) vote(w *keys, k key, become func(string, block, key)) {
	position := int8(k[at])
	rivals, watched := rivalsAt(position), position == s.watched
	if waiver := k; w.losses > 0 && (k[joined] == 0 || s.Weakening == JoinedKeysWaive) {
		if waiver[waivedAt+position] = w.losses; watched && s.Weakening != WaiverDoesNotBind && s.Weakening != AdoptedAtWill {
			waiver[barred] = 1
		}
		become("waives at", rivals[0], waiver)
	}
	for side, b := range rivals {
		if cast := k; s.mayNotarize(w, b) {
			cast[notarizes], cast[votedAt+position] = byte(blockSet(k[notarizes]).with(b)), w.losses
			cast[barred] |= byte(side)
			become("notarizes", b, cast)
		}
	}
	if saidWaiver := s.Slow && s.Weakening == EveryHereWaives; watched && k[barred] == 0 && !saidWaiver && s.notarized(w, rivals[0]) {
		k[at], k[finalizes] = byte(position+1), 1
		become("finalizes", rivals[0], k)
	}
}

func (s watch) mayNotarize(w *keys, b block) bool {
	watched, rival := b.position() == s.watched, b == rivalsAt(b.position())[1]
	if s.Narrow {
		oldEra := b.position() < s.Rounds && s.watched >= s.Rounds
		return (watched || oldEra) && (!rival || watched && s.complete(w))
	}
	return watched || !rival
}

// normalize forgets what nobody can use again, and sorts the keys that have no special part to play.
func (s watch) normalize(w *keys) {
	var certified blockSet // It no longer matters who signed these.
	for b := block(0); b.position() <= s.watched; b++ {
		if s.notarized(w, b) {
			certified = certified.with(b)
		}
	}
	all := w.of[:s.honest()]
	if s.NextEraRounds > 0 {
		certified |= 1<<(2*s.Rounds) - 1 // The old era's notarizations open nothing that is watched.
	}
	for i := range all {
		k := &all[i]
		k[notarizes], k[votedAt+s.watched] = k[notarizes]|byte(certified), 0
		if !s.inSet(i, s.watched) || int8(k[at]) > s.watched {
			k[barred] = 0
		}
	}
	for i := range all {
		for field := waivedAt; field < keyFields; field++ {
			var newest byte // The latest loss, among those who wait, for which this vote is fresh.
			for _, other := range all {
				if other[lostAt] <= all[i][field] && int(other[at]) <= (field-waivedAt)%positionsMax {
					newest = max(newest, other[lostAt])
				}
			}
			all[i][field] = newest
		}
	}
	if s.NextEraRounds > 0 {
		all = all[1 : len(all)-1]
	}
	slices.SortFunc(all, func(a, b key) int { return bytes.Compare(a[:], b[:]) })
}
