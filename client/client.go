package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Config describes a [Client].
type Config struct {
	// URLs are the nodes, best first. Name several.
	URLs []string
	// ChainID pins the chain. If it is zero, the first node to answer is believed.
	ChainID wire.Hash
	// HTTP is optional.
	HTTP *http.Client
	// Logger is optional. It is told why a feed is held up, which no return value can say.
	Logger *slog.Logger
}

// Client spreads calls over several nodes, and passes over those that are down, syncing, on another
// chain or on the old rules. It is safe for concurrent use.
type Client struct {
	nodes []Node
	log   *slog.Logger

	mu      sync.Mutex
	chainID wire.Hash
	surveys []survey // One for each node.
	first   int      // The node to ask first: the last to succeed, or the one after the last to fail.
}

// survey is a node's last status, kept briefly so that a payment costs one call, not two.
type survey struct {
	at     time.Time
	status rest.Status
	err    error
}

const surveyLife = 2 * time.Second

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("a client needs the URL of at least one node")
	}
	c := &Client{chainID: config.ChainID, surveys: make([]survey, len(config.URLs))}
	c.log = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	for _, text := range config.URLs {
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL, which begins http:// or https://", text)
		}
		c.nodes = append(c.nodes, Node{URL: text, HTTP: config.HTTP})
	}
	return c, nil
}

// Status returns the status of the first upgraded node that is not syncing, or else of the first
// that answers. A legacy node would say for ever that the handoff is still to come.
func (c *Client) Status(ctx context.Context) (rest.Status, error) {
	var errs []error
	var best *rest.Status
	for _, i := range c.order() {
		switch status, err := c.survey(ctx, i); {
		case err != nil:
			errs = append(errs, err)
		case status.Rules != rest.RulesLegacy && !status.Syncing:
			return status, nil
		case best == nil || best.Rules == rest.RulesLegacy:
			best = &status
		}
	}
	if best == nil {
		return rest.Status{}, errors.Join(errs...)
	}
	return *best, nil
}

// Account reads a balance from the first node that can give it.
func (c *Client) Account(ctx context.Context, address ledger.Address, at rest.View) (account rest.Account, err error) {
	err = c.AnyNode(ctx, func(node Node) (err error) {
		account, err = node.Account(ctx, address, at)
		return err
	})
	return account, err
}

// AnyNode calls try on one node after another until it succeeds, and otherwise returns every
// node's error. Nodes on the old rules are used only if all are: until it upgrades, a merchant must
// still be able to pay, but their "head" may be a shadow chain's.
func (c *Client) AnyNode(ctx context.Context, try func(Node) error) error {
	var errs []error
	succeeds := func(i int) bool {
		err := try(c.nodes[i])
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.first = i; err != nil {
			// Calls made within the next try move on too, or one node's false era proof would spoil every receipt.
			c.first = (i + 1) % len(c.nodes)
			errs = append(errs, fmt.Errorf("%s: %w", c.nodes[i].URL, err))
		}
		return err == nil
	}

	var legacy []int
	for _, i := range c.order() {
		switch status, err := c.survey(ctx, i); {
		case err != nil:
			errs = append(errs, err)
		case status.Rules == rest.RulesLegacy:
			legacy = append(legacy, i)
		case succeeds(i):
			return nil
		}
	}
	if len(legacy) == len(c.nodes) {
		for _, i := range legacy {
			if succeeds(i) {
				return nil
			}
		}
	}
	return errors.Join(errs...)
}

// upgradedCount counts the nodes that are not known to be on the old rules.
func (c *Client) upgradedCount() (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.surveys {
		if c.surveys[i].status.Rules != rest.RulesLegacy {
			count++
		}
	}
	return count
}

func (c *Client) order() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	order := make([]int, len(c.nodes))
	for i := range order {
		order[i] = (c.first + i) % len(order)
	}
	return order
}

func (c *Client) survey(ctx context.Context, i int) (rest.Status, error) {
	c.mu.Lock()
	last := c.surveys[i]
	c.mu.Unlock()
	if time.Since(last.at) < surveyLife {
		return last.status, last.err
	}

	status, err := c.nodes[i].Status(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.chainID.IsZero() {
		c.chainID = status.ChainID
	}
	if err == nil && status.ChainID != c.chainID {
		err = fmt.Errorf("%s follows chain %s, not %s", c.nodes[i].URL, status.ChainID.Short(), c.chainID.Short())
	}
	if ctx.Err() == nil { // One caller's impatience says nothing about the node.
		c.surveys[i] = survey{at: time.Now(), status: status, err: err}
	}
	return status, err
}
