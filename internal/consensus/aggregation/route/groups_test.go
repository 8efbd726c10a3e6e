package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// groups lists the bench's validators by their hosts' group.
func (b *bench) groups() (groups [groupCount][]int) {
	for i := range b.secrets {
		group := b.roster.byPeer[peer(i)].group
		groups[group] = append(groups[group], i)
	}
	return groups
}

// If every group aggregator took it, all the groups' sums would overlap, and a final aggregator could add no two of
// them.
func TestAGroupAggregatorLeavesOutAShareFromOutsideItsGroup(t *testing.T) {
	b := newBench(t, 64, DefaultPolicy())
	b.SetPeers(nil, b.allHosts())
	own := b.groups()[b.roster.byPeer[b.Self].group]
	outsider := 0
	for slices.Contains(own, outsider) {
		outsider++
	}
	for _, i := range append(own, outsider) {
		b.Receive(peer(i), single(ForGroup, b.sign(notarize, i)))
	}
	b.Receive("stranger", single(ForGroup, b.sign(notarize, outsider)))
	b.pass(testSlotMs / 2)
	sends := b.Take().Sends
	if len(sends) != 1 || !slices.Equal(sends[0].Message.Votes[0].Signers, beacon.NewBitmap(64, own...)) {
		t.Errorf("the group aggregator of %v sent %+v", own, sends)
	}
}

func TestAGroupAggregatorPassesOnFewSumsOfWhatItHasNotSigned(t *testing.T) {
	b := newBench(t, 64, DefaultPolicy())
	b.SetPeers(nil, b.allHosts())
	own := b.groups()[b.roster.byPeer[b.Self].group]
	for i := range openedMax {
		for _, kind := range []beacon.Kind{beacon.Notarize, beacon.Here} {
			s := beacon.Statement{Kind: kind, Position: beacon.Position{Round: beacon.Round(i % 2)}, Slot: beacon.Slot(100 - i/2)}
			if kind == beacon.Notarize {
				s.Block[1] = 1
			}
			b.Receive(peer(own[1]), single(ForGroup, b.sign(s, own[1:]...)))
		}
	}
	if b.pass(testSlotMs / 4); len(b.Take().Sends) != unsignedSumsMax {
		t.Error("it does not keep to its allowance")
	}
	b.Cast(b.sign(notarize, 0))
	b.Receive(peer(own[2]), single(ForGroup, b.sign(notarize, own[1:]...)))
	b.Take()
	if b.pass(testSlotMs / 4); len(receivers(b.Take(), ForFinal)) == 0 {
		t.Error("it holds back the sum of a statement that it has signed")
	}
}

func TestAnAggregateAcrossGroupsCannotHideTheirSumsFromAFinalAggregator(t *testing.T) {
	b := newBench(t, 64, DefaultPolicy())
	groups := b.groups()
	var attackers []int
	for _, members := range groups {
		attackers = append(attackers, members[:min(len(members), 1)]...)
	}
	b.Receive(peer(attackers[1]), single(ForFinal, b.sign(notarize, attackers...)))
	for _, members := range groups {
		if len(members) > 0 {
			b.Receive(peer(members[len(members)-1]), single(ForFinal, b.sign(notarize, members...)))
		}
	}
	if got := b.Take().Aggregates; len(got) != 1 || !b.committee().IsQuorum(got[0].Vote().Signers) {
		t.Errorf("every validator voted, and the root made %v", got)
	}
}

// A key sits out a stalled round while its host's other key votes. Its operator then adopts it, and the share comes again with both.
func TestAGroupAggregatorCountsAKeyThatJoinsItsHostsShare(t *testing.T) {
	for name, votedBefore := range map[string]bool{"control": false, "its host had voted": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 64, DefaultPolicy())
			b.SetPeers(nil, b.allHosts())
			own := b.groups()[b.roster.byPeer[b.Self].group]
			recorded, adopted := own[1], own[2]
			b.roster.byPeer[peer(recorded)].members.Add(adopted)
			for _, i := range own {
				if i != adopted && (i != recorded || votedBefore) {
					b.Receive(peer(i), single(ForGroup, b.sign(notarize, i)))
				}
			}
			if b.pass(testSlotMs / 2); len(b.Take().Sends) != 1 {
				t.Fatal("it has passed on no sum")
			}
			b.Receive(peer(recorded), single(ForGroup, b.sign(notarize, recorded, adopted)))
			b.pass(testSlotMs / 2)
			if sends := b.Take().Sends; len(sends) != 1 || !slices.Equal(sends[0].Message.Votes[0].Signers, beacon.NewBitmap(64, own...)) {
				t.Errorf("the group aggregator of %v sent %+v", own, sends)
			}
		})
	}
}

// Another of the group's aggregators has been sent the same shares, and hands their sum back before the key is adopted.
func TestASumWithAHostsOldShareDoesNotHideAKeyThatJoinsIt(t *testing.T) {
	counted := func(attacked bool) bool {
		b := newBench(t, 64, DefaultPolicy())
		b.SetPeers(nil, b.allHosts())
		own := b.groups()[b.roster.byPeer[b.Self].group]
		recorded, adopted, hostile := own[1], own[2], own[3]
		b.roster.byPeer[peer(recorded)].members.Add(adopted)
		voted := slices.Delete(slices.Clone(own), 2, 3)
		for _, i := range voted {
			b.Receive(peer(i), single(ForGroup, b.sign(notarize, i)))
		}
		if attacked {
			b.Receive(peer(hostile), single(ForGroup, b.sign(notarize, voted...)))
		}
		var last beacon.Bitmap
		for range 4 {
			b.pass(testSlotMs / 2)
			for _, send := range b.Take().Sends {
				last = send.Message.Votes[0].Signers
			}
			b.Receive(peer(recorded), single(ForGroup, b.sign(notarize, recorded, adopted)))
		}
		if last == nil {
			t.Fatal("it has passed on no sum")
		}
		return last.Has(adopted)
	}
	if !counted(false) {
		t.Fatal("the key is not counted without the attack either")
	}
	if !counted(true) {
		t.Error("a share with the adopted key came again and again, and was left out of the sum")
	}
}

// Six of nine are a quorum, and the sixth is the adopted key.
func TestAFinalAggregatorCountsAnAdoptedKeyBesideASumWithItsHostsOldShare(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.roster.groups = [groupCount]beacon.Bitmap{} // No partial straddles groups, so that defence does not apply.
	b.roster.byPeer[peer(1)].members.Add(6)
	for i := 1; i <= 5; i++ {
		b.Receive(peer(i), single(ForFinal, b.sign(notarize, i)))
	}
	b.Receive(peer(8), single(ForFinal, b.sign(notarize, 1, 2, 3)))
	b.Receive(peer(1), single(ForFinal, b.sign(notarize, 1, 6)))
	b.wantAggregates(t, b.Take(), 6)
}
