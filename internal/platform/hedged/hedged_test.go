package hedged

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// A peer sends so many bytes in each of its first steps, which take 0.9 s, and answers after its last.
type peer struct {
	bytes            int64
	flowing, answers int
	err              error
}

func (p *peer) ask(ctx context.Context, r *Request) error {
	for step := range p.answers {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(900 * time.Millisecond):
		}
		if step < p.flowing {
			r.Arrived.Add(p.bytes)
		}
	}
	return p.err
}

func TestWhoseAnswerIsTakenAndWhen(t *testing.T) {
	const s, ms, nobody = time.Second, time.Millisecond, -1
	policy := Policy{Review: s, FlowingBytes: 1000, Unraced: 6 * s, Timeout: 8 * s, RequestsMax: 3}
	quick, silent, refuses := peer{}, peer{answers: 100}, peer{err: errors.New("no")}
	for name, c := range map[string]struct {
		peers   []peer
		want    int
		after   time.Duration
		stalled bool // The first request, when it ended.
	}{
		"a flowing answer is not raced":        {[]peer{{1000, 6, 6, nil}, quick}, 0, 5400 * ms, false},
		"a trickle is raced":                   {[]peer{{250, 6, 6, nil}, quick}, 1, s, true},
		"a burst buys no silence":              {[]peer{{1e6, 1, 100, nil}, quick}, 1, 2 * s, true},
		"a dripper is raced in the end":        {[]peer{{1000, 100, 100, nil}, quick}, 1, 6 * s, true},
		"an overdue answer is kept if flowing": {[]peer{{1000, 20, 20, nil}}, 0, 18 * s, true},
		"and dropped once it dries up":         {[]peer{{1000, 9, 20, nil}}, nobody, 10 * s, true},
		"a refusal costs no time":              {[]peer{refuses, refuses, quick}, 2, 0, false},
		"a late answer is still taken":         {[]peer{{answers: 2}, silent}, 0, 1800 * ms, true},
		"only so many are out at once":         {[]peer{silent, silent, silent, quick}, 3, 8 * s, true},
		"there is nobody to ask":               {nil, nobody, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, stalled := time.Now(), false
			_, from, err := Fetch(t.Context(), policy, InOrder([]int{0, 1, 2, 3}[:len(c.peers)]),
				func(ctx context.Context, i int, r *Request) (bool, error) {
					err := c.peers[i].ask(ctx, r)
					if i == 0 {
						stalled = r.Stalled()
					}
					return true, err
				})
			if err != nil {
				from = nobody
			}
			if took := time.Since(began); from != c.want || took != c.after || stalled != c.stalled {
				t.Errorf("%s: peer %d answered after %v (%v), and the first stalled: %t",
					name, from, took, err, stalled)
			}
		})
	}
}

func TestAFurtherPeerIsProbedWhileDrippersHoldEveryPlace(t *testing.T) {
	const s = time.Second
	policy := Policy{Review: s, FlowingBytes: 1000, Unraced: 6 * s, Timeout: time.Hour, RequestsMax: 2, ProbesMax: 2}
	drips, dripsFaster, honest := peer{500, 100, 100, nil}, peer{1200, 100, 100, nil}, peer{5000, 10, 10, nil}
	for name, c := range map[string]struct {
		peers []peer
		want  int
		after time.Duration
	}{
		"a quicker probe is kept":                   {[]peer{drips, drips, honest}, 2, 15 * s},
		"one that is no quicker makes way":          {[]peer{drips, drips, drips, honest}, 3, 23 * s},
		"so does one that is silent":                {[]peer{drips, drips, {answers: 100}, honest}, 3, 23 * s},
		"a quicker dripper does not end the probes": {[]peer{drips, drips, dripsFaster, honest}, 3, 21 * s},
		"a probe that fails costs no time":          {[]peer{drips, drips, {err: errors.New("no")}, honest}, 3, 15 * s},
		"no probe displaces a slow answer":          {[]peer{{500, 30, 30, nil}, drips, {5000, 100, 100, nil}}, 0, 27 * s},
		"on a full line the first answer is taken":  {[]peer{{500, 30, 30, nil}, drips, {500, 5, 5, nil}}, 0, 27 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, from, err := Fetch(t.Context(), policy, InOrder([]int{0, 1, 2, 3}[:len(c.peers)]),
				func(ctx context.Context, i int, r *Request) (bool, error) { return true, c.peers[i].ask(ctx, r) })
			if took := time.Since(began); err != nil || from != c.want || took != c.after {
				t.Errorf("%s: peer %d answered after %v (%v)", name, from, took, err)
			}
		})
	}
}
