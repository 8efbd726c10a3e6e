package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// idleConnectionsMax is for each node. Every payment under way holds a connection while it waits.
	idleConnectionsMax = 1024
	// connectTimeout is for a dial, and again for its TLS handshake.
	connectTimeout = 15 * time.Second
	// idleTimeout is a little under a node's, so that no call is sent down a connection that the node is closing.
	idleTimeout = 10*time.Minute - 10*time.Second
)

// ErrNoTrust means that a client was given neither a way to check its nodes nor leave to believe them.
var ErrNoTrust = errors.New("give the network file, so that the nodes' answers can be proved; " +
	"or, if the nodes are your own, say that you trust them")

// Config describes a [Client]. Paying and following need Network, or else TrustNodes.
type Config struct {
	// URLs are the nodes, best first. Name several: one honest node among them is enough.
	URLs []string
	// Preferred is optional. It is what [Client.Preferred] gave in an earlier run, which spares this one the wait for a
	// node that failed then. The nodes before it are asked last, and get no grace for their status.
	Preferred int
	// Network is the network file, from a source that you trust. It pins the chain, and names the
	// validators from whom every proof descends.
	Network *network.File
	// Checkpoint keeps the latest validators between runs. [CheckpointFile] is one.
	Checkpoint receipt.Store
	// TrustNodes takes the nodes' word in place of proof. It needs no network file, and a payment returns sooner: by 2.1 ms
	// at the median on a devnet of two validators. It is off because one lying node can then have an invoice paid several
	// times. Turn it on only for nodes that you run (journal/paying-on-proof.md).
	TrustNodes bool
	// MaxAge lets a finalized block of up to this age count as fresh, which saves each read about 2.5 s. It is off because
	// an answer may then lack the payments of that span. It is for a display: [Client.PaymentsOf], [Client.AwaitPayment] and
	// refunds ignore it (journal/fresh-reads.md).
	MaxAge time.Duration
	// Now is optional. It is the clock by which the age of the checkpoint, and of a block, is judged.
	Now func() time.Time
	// HTTP is optional. [NewTransport] says what its transport should do.
	HTTP *http.Client
	// Logger is optional. It is told what no return value can say: why a feed is held up, and that new rules are coming.
	Logger *slog.Logger
}

// Client spreads calls over several nodes, and passes over those that are down, lying, on another
// chain or on the old rules. It is safe for concurrent use. Keep one: it holds the connections.
type Client struct {
	nodes    []Node
	network  *network.File     // Nil if none was given.
	verifier *receipt.Verifier // Nil without a network file, or if the nodes are trusted.
	trusting bool
	maxAge   time.Duration
	now      func() time.Time
	clock    provedClock
	log      *slog.Logger
	suspects int           // So many of the first nodes failed an earlier run.
	written  atomic.Uint64 // See [ownWrites].
	// toldPredecessors are a trusted node's, if there is no network file and one has been asked.
	toldPredecessors atomic.Pointer[[]network.Predecessor]
	// feeProofsDue is when each node may next be asked to prove a lower fee. Whoever is asking has taken it out.
	feeProofsDue chan []time.Time

	mu        sync.Mutex // Guards all below.
	chainID   wire.Hash  // The network file's, or else that of the first trusted node to answer.
	surveys   []*survey  // The latest of each node, or nil.
	preferred int        // The node that succeeded last, and so is asked first.
	handedOff bool       // Some node has said that mining has ended.
}

// New returns a client. It connects on first use.
func New(config Config) (_ *Client, err error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("a client needs the URL of at least one node")
	}
	c := &Client{network: config.Network, trusting: config.TrustNodes, surveys: make([]*survey, len(config.URLs))}
	c.maxAge, c.log = max(config.MaxAge, 0), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Preferred > 0 && config.Preferred < len(config.URLs) {
		c.preferred, c.suspects = config.Preferred, config.Preferred
	}
	c.feeProofsDue = make(chan []time.Time, 1)
	c.feeProofsDue <- make([]time.Time, len(config.URLs))
	c.clock.rested = make([]time.Time, len(config.URLs))
	if c.now = config.Now; c.now == nil {
		c.now = time.Now
	}
	c.now = c.clock.atLeast(c.now)
	shared := cmp.Or(config.HTTP, newHTTPClient())
	for _, text := range config.URLs {
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL, which begins http:// or https:// and has any password escaped", Redact(text))
		}
		c.nodes = append(c.nodes, Node{URL: text, HTTP: shared, refusals: new(refusals), own: &ownWrites{height: &c.written}})
	}
	if c.network != nil {
		c.chainID = c.network.ChainID()
	}
	if c.network != nil && !c.trusting {
		c.verifier, err = receipt.NewVerifier(receipt.Config{
			Network: c.network, Store: config.Checkpoint, Now: c.now, Logger: c.log,
		})
	}
	return c, err
}

// NewTransport returns a transport on which a call that is given up leaves no connection behind for long.
//
// It speaks only HTTP/1, where such a call closes its connection. HTTP/2 would send the next call down the same one,
// though a NAT may have forgotten it. A dial and a TLS handshake outlive their call, and so have limits of their own.
// An idle connection is kept for as long as a node allows, and TCP probes it every 15 s, so that a NAT keeps it too.
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, Protocols: &protocols,
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: idleConnectionsMax, IdleConnTimeout: idleTimeout,
	}
}

func newHTTPClient() *http.Client {
	transport := NewTransport()
	transport.MaxResponseHeaderBytes = 64 << 10 // An error quotes a bad header whole.
	return &http.Client{Transport: transport, CheckRedirect: refuseRedirect}
}

// defaultHTTP serves every [Node] that was given none.
var defaultHTTP = newHTTPClient()

// A node never redirects, and a hostile one must not aim our calls at the merchant's own network.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Nodes returns the client's nodes, for single calls.
func (c *Client) Nodes() []Node { return append([]Node(nil), c.nodes...) }

// Verifier returns what checks the nodes' answers, or nil if nothing does.
func (c *Client) Verifier() *receipt.Verifier { return c.verifier }

// KeepUp follows the validators until ctx ends, so that a client which is long idle can still prove payments.
func (c *Client) KeepUp(ctx context.Context) {
	if c.verifier != nil {
		c.verifier.Follow(ctx, c.sources()...)
	}
}

func (c *Client) sources() []receipt.Source {
	sources := make([]receipt.Source, len(c.nodes))
	for i, node := range c.nodes {
		sources[i] = node
	}
	return sources
}

// ChainID returns the chain. Without a network file it is zero until a trusted node has answered.
func (c *Client) ChainID() wire.Hash {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chainID
}

// ready says whether this client could tell a true verdict from a false one. A network file from
// before the validators were known passes: transfers can still be mined, and none is called final.
// So does an old checkpoint if the file says that they have left, since nothing can renew it.
func (c *Client) ready() error {
	if c.trusting {
		return nil
	}
	if c.verifier == nil {
		return ErrNoTrust
	}
	err := c.verifier.Ready()
	if errors.Is(err, receipt.ErrNoValidators) || errors.Is(err, receipt.ErrStale) && c.network.Handoff.Deserted {
		return nil
	}
	return err
}

// renew is [Client.ready] for a call that may check no finalization, as none does before the handoff, and so would
// leave the checkpoint to age.
func (c *Client) renew(ctx context.Context) error {
	if c.verifier != nil {
		c.verifier.Renew(ctx, c.sources()...)
	}
	return c.ready()
}

// Status returns the status of the best node that answers. It is that node's word.
func (c *Client) Status(ctx context.Context) (rest.Status, error) {
	found, err := c.candidates(ctx)
	if len(found) == 0 {
		return rest.Status{}, err
	}
	return found[0].status, nil
}

// BeforeHandoff reports whether every node that answers within 1.5 s is still on the mined chain,
// where nothing becomes final.
func (c *Client) BeforeHandoff(ctx context.Context) bool { return c.allInPhase(ctx, rest.PhaseWork) }

func (c *Client) allInPhase(ctx context.Context, phase string) bool {
	other := func(node candidate) bool { return node.answered && node.status.Phase != phase }
	found, _ := c.candidates(ctx)
	if !slices.ContainsFunc(found, other) {
		found, _ = c.allCandidates(ctx)
	}
	return len(found) > 0 && !slices.ContainsFunc(found, other)
}

// Network returns the network file, or nil if none was given.
func (c *Client) Network() *network.File { return c.network }
