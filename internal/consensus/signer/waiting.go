package signer

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// A signer that has no beacon genesis can sign nothing. It calls its nodes all the same, so that a wrong id or address
// shows while no stake depends on it.

// Wait is [Serve] for such a signer, and needs nothing of a chain in its config. It returns once ctx has ended.
func Wait(ctx context.Context, config Config) {
	var dialling sync.WaitGroup
	for i := range config.Nodes {
		dialling.Go(func() { config.keepLinked(ctx, i, config.sayWaiting) })
	}
	dialling.Wait()
}

func (c *Config) sayWaiting(ctx context.Context, i int) (answered bool, _ error) {
	defer c.Metrics.noteNode(c.Nodes[i].Address, false, false)
	l, err := c.dial(ctx, i)
	if err != nil {
		return false, err
	}
	defer l.end()
	for {
		l.send(toNode{Waiting: &status{Faults: c.Faults()}})
		if _, err := c.hear(i, l, answered); err != nil {
			return answered, err
		}
		answered = true
		c.Metrics.noteNode(c.Nodes[i].Address, true, false)
		await.Sleep(ctx, time.Second) // The end of ctx also ends the link.
	}
}

// Waiting reports whether a signer with no beacon genesis is connected, and what it says is wrong with its keys.
func (l *Listener) Waiting() (_ []rest.KeyFault, linked bool) {
	if said := l.waiting.Load(); said != nil {
		return said.Faults, true
	}
	return nil, false
}

func (l *Listener) hearWaiting(link *signerLink, said *status) error {
	for {
		l.waiting.Store(said)
		link.send(toSigner{})
		next, err := link.receive()
		if err != nil {
			l.waiting.CompareAndSwap(said, nil) // A newer link may have spoken since.
			return err
		}
		said = next.Waiting
	}
}
