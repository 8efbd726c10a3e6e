package p2p_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Gossipsub keeps one list of the ids that it has seen, for all topics.
func TestAPeerCannotCensorAMessageBySendingItFirstOnAnotherTopic(t *testing.T) {
	for _, attack := range []bool{false, true} {
		t.Run(fmt.Sprint("attack=", attack), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				heard := make(chan string, 8)
				join := func(boot ...*p2p.Host) (*p2p.Host, map[string]*p2p.Topic) {
					host, topics := p2ptest.New(t, p2ptest.Config(boot...)), map[string]*p2p.Topic{}
					for _, name := range []string{"blocks", "signs"} {
						topic, err := host.Join(p2p.TopicConfig{Name: name, Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict {
							if len(boot) == 0 {
								heard <- name
							}
							return p2p.Ignore
						}})
						if err != nil {
							t.Fatal(err)
						}
						topics[name] = topic
					}
					p2ptest.Start(t, host.Run)
					return host, topics
				}
				victim, _ := join()
				publish := func(name string) {
					host, topics := join(victim)
					p2ptest.Await(t, "the victim has a new peer", arePeers(victim, host))
					time.Sleep(time.Second)
					if err := topics[name].Publish(t.Context(), []byte("a block")); err != nil {
						t.Fatal(err)
					}
					p2ptest.Await(t, "the victim has judged it among "+name, func() bool { return len(heard) > 0 && <-heard == name })
				}
				if attack {
					publish("signs")
				}
				publish("blocks")
			})
		})
	}
}
