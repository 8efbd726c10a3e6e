package p2p

import "testing"

func TestPlacesGoToPeersBeforeGuestsAndEvenlyBetweenOrigins(t *testing.T) {
	a, b, c := caller{origin: "a", isPeer: true}, caller{origin: "b", isPeer: true}, caller{origin: "c", isPeer: true}
	guest, other := caller{origin: "guest"}, caller{origin: "other"}
	for name, test := range map[string]struct {
		held              []caller
		newcomer, evicted caller
	}{
		"the hog yields":                {[]caller{a, b, a}, c, a},
		"an uneven split is stable":     {[]caller{a, b, a}, b, caller{}},
		"equals are left alone":         {[]caller{a, b}, c, caller{}},
		"a guest yields before a hog":   {[]caller{a, guest, a}, a, guest},
		"a peer never yields to guests": {[]caller{a, a, a}, guest, caller{}},
		"guests share what they have":   {[]caller{guest, guest, a}, other, guest},
	} {
		ps := places{countMax: len(test.held)}
		for _, holder := range test.held {
			ps.seat(&place{caller: holder})
		}
		var evicted caller
		displaced, seated := ps.seat(&place{caller: test.newcomer})
		if displaced != nil {
			evicted = displaced.caller
		}
		if evicted != test.evicted || seated != (displaced != nil) || len(ps.held) != ps.countMax {
			t.Errorf("%s: seated %t in the place of %+v", name, seated, evicted)
		}
	}
}
