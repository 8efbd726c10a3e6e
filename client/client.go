package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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
}

// Client spreads calls over several nodes, and passes over those that are down, syncing, on another
// chain or on the old rules. It is safe for concurrent use.
type Client struct {
	nodes []Node

	mu      sync.Mutex
	chainID wire.Hash
	surveys []survey // One for each node.
	first   int      // The node that answered last, and so is asked first.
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
	for _, url := range config.URLs {
		c.nodes = append(c.nodes, Node{URL: url, HTTP: config.HTTP})
	}
	return c, nil
}

// Status returns the status of the first node that answers for the right chain.
func (c *Client) Status(ctx context.Context) (rest.Status, error) {
	var errs []error
	for _, i := range c.order() {
		status, err := c.survey(ctx, i)
		if err == nil {
			return status, nil
		}
		errs = append(errs, err)
	}
	return rest.Status{}, errors.Join(errs...)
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
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", c.nodes[i].URL, err))
			return false
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.first = i
		return true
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
