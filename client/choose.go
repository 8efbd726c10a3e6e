package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// hedgeDelay is how long the preferred node has to itself, before the others are asked too.
	// It is all that a frozen node can cost a call.
	hedgeDelay = 1500 * time.Millisecond
	lingerTime = time.Second
	// surveyLife is how long a node's status is kept, so that payments do not each ask for it.
	surveyLife = 2 * time.Second
	// surveyGrace is how long a node's status is waited for, if another node's has come.
	surveyGrace = 250 * time.Millisecond
)

var errLegacy = errors.New("it is on the old rules")

// survey is one call for a node's status, which all who need that status share.
type survey struct {
	began time.Time
	done  chan struct{} // Closed once the fields below are set.

	ended  time.Time
	status rest.Status
	err    error
}

func (s *survey) over() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// news is done, or nil once that has been closed.
func (s *survey) news() <-chan struct{} {
	if s.over() {
		return nil
	}
	return s.done
}

func (s *survey) legacy() bool { return s.over() && s.err == nil && s.status.Rules == rest.RulesLegacy }
func (s *survey) upgraded() bool {
	return s.over() && s.err == nil && s.status.Rules != rest.RulesLegacy
}

// survey returns a recent survey of a node, which may still be under way.
func (c *Client) survey(ctx context.Context, i int) *survey {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.surveys[i]; last != nil && (!last.over() || time.Since(last.ended) < surveyLife) {
		return last
	}
	s := &survey{began: time.Now(), done: make(chan struct{})}
	c.surveys[i] = s
	go func() {
		defer close(s.done)
		// One caller's impatience must not end the call for the others.
		if s.status, s.err = c.nodes[i].Status(context.WithoutCancel(ctx)); s.err == nil {
			s.err = c.checkChain(s.status)
		}
		if s.err == nil && c.verifier != nil {
			c.verifier.Heed(s.status.Notice)
		}
		s.ended = time.Now()
	}()
	return s
}

func (c *Client) checkChain(status rest.Status) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trusting && c.chainID.IsZero() {
		c.chainID = status.ChainID
	}
	if !c.chainID.IsZero() && status.ChainID != c.chainID {
		return fmt.Errorf("it follows chain %s, not %s", status.ChainID.Short(), c.chainID.Short())
	}
	c.handedOff = c.handedOff || status.Phase == rest.PhaseHandoff || status.Phase == rest.PhaseStaked
	return nil
}

// usable waits for a node's status, and says why the node is of no use, if it is of none. Nodes on
// the old rules are used only if all are: until it upgrades a merchant must still be able to pay,
// but their head may be a shadow chain's.
func (c *Client) usable(ctx context.Context, i int) error {
	s := c.survey(ctx, i)
	select {
	case <-s.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !s.legacy() {
		return s.err
	}
	if surveys, err := c.surveyAll(ctx, 0); err != nil || !c.allLegacy(surveys) {
		return errLegacy
	}
	return nil
}

// timelyStatus waits for one upgraded node's status for as long as [Client.allCandidates] would.
func (c *Client) timelyStatus(ctx context.Context, i int) (_ rest.Status, ok bool) {
	s := c.survey(ctx, i)
	select {
	case <-s.done:
	case <-time.After(hedgeDelay - time.Since(s.began)):
	case <-ctx.Done():
	}
	if !s.upgraded() {
		return rest.Status{}, false
	}
	return s.status, true
}

// allLegacy reports whether no node is upgraded. One that does not answer counts as upgraded once there may be a shadow chain.
func (c *Client) allLegacy(surveys []*survey) bool {
	wary := c.mayHaveHandedOff()
	return !slices.ContainsFunc(surveys, func(s *survey) bool { return s.upgraded() || wary && !s.legacy() })
}

// mayHaveHandedOff reports whether the network file has validators, or some node has said that mining has ended.
func (c *Client) mayHaveHandedOff() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.handedOff || c.network != nil && c.network.Beacon() != nil
}

// candidate is a node that is worth asking.
type candidate struct {
	index    int
	answered bool // Otherwise its status is late, and empty here.
	status   rest.Status
}

func (n candidate) rank() int {
	switch {
	case !n.answered:
		return 3
	case n.status.Rules == rest.RulesLegacy:
		return 2
	case n.status.Syncing:
		return 1
	}
	return 0
}

// candidates surveys all the nodes at once. It returns those worth asking, best first, and why the
// others are not. Unless it returns none, the first has answered.
func (c *Client) candidates(ctx context.Context) ([]candidate, error) {
	return c.candidatesWithin(ctx, surveyGrace)
}

// allCandidates is [Client.candidates] for when a quick liar would cost something: it gives the nodes that are
// far away as long as any call would. A node that has had that time is not asked first again.
func (c *Client) allCandidates(ctx context.Context) ([]candidate, error) {
	found, err := c.candidatesWithin(ctx, hedgeDelay)
	if len(found) > 0 {
		c.prefer(found[0].index)
	}
	return found, err
}

func (c *Client) candidatesWithin(ctx context.Context, grace time.Duration) (found []candidate, _ error) {
	surveys, err := c.surveyAll(ctx, grace)
	if err != nil {
		return nil, err
	}
	allLegacy := c.allLegacy(surveys)
	var errs []error
	for _, i := range c.order() {
		switch s := surveys[i]; {
		case !s.over():
			found = append(found, candidate{index: i})
		case s.err != nil:
			errs = append(errs, c.blame(i, s.err))
		case s.status.Rules == rest.RulesLegacy && !allLegacy:
			errs = append(errs, c.blame(i, errLegacy))
		default:
			found = append(found, candidate{index: i, answered: true, status: s.status})
		}
	}
	slices.SortStableFunc(found, func(a, b candidate) int { return cmp.Compare(a.rank(), b.rank()) })
	return found, errors.Join(errs...)
}

// surveyAll returns when all the surveys are over, or an upgraded node has answered and the rest have had their grace.
// While there can be no shadow chain, a legacy node's answer leaves the rest [hedgeDelay].
func (c *Client) surveyAll(ctx context.Context, grace time.Duration) ([]*survey, error) {
	surveys := make([]*survey, len(c.nodes))
	for i := range surveys {
		surveys[i] = c.survey(ctx, i)
	}
	for {
		upgraded := slices.ContainsFunc(surveys, (*survey).upgraded)
		legacy := slices.ContainsFunc(surveys, (*survey).legacy) && !c.mayHaveHandedOff()
		awaited := surveys
		if upgraded && grace <= surveyGrace {
			awaited = surveys[min(c.suspects, c.Preferred()):]
		}
		next := slices.IndexFunc(awaited, func(s *survey) bool {
			late := upgraded && time.Since(s.began) >= grace || legacy && time.Since(s.began) >= hedgeDelay
			return !s.over() && !late
		})
		if next < 0 {
			return surveys, nil
		}
		select {
		case <-awaited[next].done:
		case <-surveys[c.Preferred()].news():
		case <-time.After(surveyGrace / 5):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Client) order() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	order := make([]int, len(c.nodes))
	for i := range order {
		order[i] = (c.preferred + i) % len(order)
	}
	return order
}

// Preferred returns the index of the node that succeeded last, and so is asked first.
func (c *Client) Preferred() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.preferred
}

func (c *Client) prefer(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preferred = i
}

func (c *Client) blame(i int, err error) error { return fmt.Errorf("%s: %w", c.nodes[i], err) }

// AnyNode calls try on one usable node after another until it succeeds, and otherwise returns every
// node's error.
func (c *Client) AnyNode(ctx context.Context, try func(Node) error) error {
	found, errs := c.candidates(ctx)
	for _, node := range found {
		err := c.usable(ctx, node.index)
		if err == nil {
			err = try(c.nodes[node.index])
		}
		if err == nil {
			c.prefer(node.index)
			return nil
		}
		errs = errors.Join(errs, c.blame(node.index, err))
	}
	return errs
}

// first returns the first attempt that succeeds, and otherwise every node's error. The best node is
// tried alone, and all the others at once when it fails or [hedgeDelay] has passed.
func first[Answer any](
	ctx context.Context, c *Client, try func(context.Context, Node) (Answer, error),
) (none Answer, _ error) {
	found, errs := c.candidates(ctx)
	type result struct {
		index  int
		answer Answer
		err    error
	}
	results, started := make(chan result, len(found)), 0
	calls, release := outlast(ctx)
	defer release()
	start := func(count int) {
		for ; started < min(count, len(found)); started++ {
			go func(r result) {
				if r.err = c.usable(calls, r.index); r.err == nil {
					r.answer, r.err = try(calls, c.nodes[r.index])
				}
				results <- r
			}(result{index: found[started].index})
		}
	}

	start(1)
	for hedge, failed := time.After(hedgeDelay), 0; failed < len(found); start(len(found)) {
		select {
		case r := <-results:
			if r.err == nil {
				c.prefer(r.index)
				return r.answer, nil
			}
			failed, errs = failed+1, errors.Join(errs, c.blame(r.index, r.err))
		case <-hedge:
		}
	}
	return none, errs
}

// allSay reports whether every upgraded node failed in the same way. The nodes' errors may be joined.
func allSay(same func(error) bool, errs ...error) (some bool) {
	for i := 0; i < len(errs); i++ {
		if joined, ok := errs[i].(interface{ Unwrap() []error }); ok {
			errs = slices.Concat(errs, joined.Unwrap())
		} else if same(errs[i]) {
			some = true
		} else if !errors.Is(errs[i], errLegacy) {
			return false
		}
	}
	return some
}

// outlast returns a context that ends with ctx until it is released, and [lingerTime] after that.
// Cancelling a call closes its connection, so the calls that lose a race get time to end by themselves.
func outlast(ctx context.Context) (_ context.Context, release func()) {
	calls, cancel := context.WithCancel(context.WithoutCancel(ctx))
	if ctx.Err() != nil {
		cancel() // AfterFunc would do it only in a while, and a payment could be sent meanwhile.
	}
	stop := context.AfterFunc(ctx, cancel)
	return calls, func() {
		if stop() {
			time.AfterFunc(lingerTime, cancel)
		}
	}
}
