package peers

import (
	"context"
	"errors"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

const (
	// signsTopic carries each [beacon.SignOfLife].
	signsTopic = "signs-of-life/1"
	// signBytesMax allows for a bitmap of the largest set.
	signBytesMax = beacon.MembersMax/8 + 128
	// An honest peer relays at most one sign for each validator in an era, and a quiet network sends a few
	// thousand a day. But validators may send theirs all at once, and must not use up a relayer's allowance.
	signsPerSecond = 128
	signsBurst     = beacon.MembersMax
	// signsJudgingPerPeerMax bounds the signatures that a forger has checked before it is banned.
	signsJudgingPerPeerMax = 32
)

// JoinSigns subscribes a host to signs of life. take reports whether to relay one, and an error of its that
// wraps [p2p.ErrMisbehaved] bans the peer.
func JoinSigns(host *p2p.Host, take func(context.Context, *beacon.SignOfLife) (bool, error)) (*p2p.Topic, error) {
	judging := make(chan struct{}, 1) // Signs are in no hurry, and must not take the cores from votes.
	return host.Join(p2p.TopicConfig{
		Name: signsTopic, MessageBytesMax: signBytesMax,
		PerSecond: signsPerSecond, Burst: signsBurst, JudgingPerPeerMax: signsJudgingPerPeerMax,
		Handle: func(ctx context.Context, _ p2p.PeerID, encoded []byte) p2p.Verdict {
			sign, err := decodeAs[beacon.SignOfLife](encoded)
			if err != nil {
				return p2p.Reject
			}
			select {
			case judging <- struct{}{}:
				defer func() { <-judging }()
			case <-ctx.Done():
				return p2p.Ignore
			}
			switch relay, err := take(ctx, sign); {
			case errors.Is(err, p2p.ErrMisbehaved):
				return p2p.Reject
			case relay:
				return p2p.Accept
			default:
				return p2p.Ignore
			}
		},
	})
}
