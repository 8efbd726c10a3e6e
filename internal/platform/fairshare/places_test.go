package fairshare

import "testing"

func TestPlacesGoToTheFavouredFirstAndEvenlyBetweenParties(t *testing.T) {
	type caller = Claimant[string]
	a, b, c := caller{Party: "a", Favoured: true}, caller{Party: "b", Favoured: true}, caller{Party: "c", Favoured: true}
	guest, other := caller{Party: "guest"}, caller{Party: "other"}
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
		ps := NewPlaces[string](len(test.held))
		for _, holder := range test.held {
			ps.seat(&place[string]{Claimant: holder})
		}
		var evicted caller
		displaced, seated := ps.seat(&place[string]{Claimant: test.newcomer})
		if displaced != nil {
			evicted = displaced.Claimant
		}
		if evicted != test.evicted || seated != (displaced != nil) || len(ps.held) != ps.countMax {
			t.Errorf("%s: seated %t in the place of %+v", name, seated, evicted)
		}
	}
}
