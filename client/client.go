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
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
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
)

// ErrNoTrust means that a client was given neither a way to check its nodes nor leave to believe them.
var ErrNoTrust = errors.New("give the network file, so that the nodes' answers can be proved; " +
	"or, if the nodes are your own, say that you trust them")

// Config describes a [Client]. Paying and following need Network, or else TrustNodes.
type Config struct {
	// URLs are the nodes, best first. Name several: one honest node among them is enough.
	URLs []string
	// Network is the network file, from a source that you trust. It pins the chain, and names the
	// validators from whom every proof descends.
	Network *network.File
	// Checkpoint keeps the latest validators between runs. [CheckpointFile] is one.
	Checkpoint receipt.Store
	// TrustNodes takes the nodes' word in place of proof. It needs no network file, and a payment returns sooner: by 2.1 ms
	// at the median on a devnet of two validators. It is off because one lying node can then have an invoice paid several
	// times. Turn it on only for nodes that you run (journal/paying-on-proof.md).
	TrustNodes bool
	// Now is optional. It is the clock by which the age of the checkpoint, and of a proved balance, is judged.
	Now func() time.Time
	// HTTP is optional. [NewTransport] says what its transport should do.
	HTTP *http.Client
	// Logger is optional. It is told why a feed is held up, which no return value can say.
	Logger *slog.Logger
}

// Client spreads calls over several nodes, and passes over those that are down, lying, on another
// chain or on the old rules. It is safe for concurrent use. Keep one: it holds the connections.
type Client struct {
	nodes    []Node
	network  *network.File     // Nil if none was given.
	verifier *receipt.Verifier // Nil without a network file, or if the nodes are trusted.
	trusting bool
	now      func() time.Time
	log      *slog.Logger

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
	c.log = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if c.now = config.Now; c.now == nil {
		c.now = time.Now
	}
	shared := cmp.Or(config.HTTP, newHTTPClient())
	for _, text := range config.URLs {
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL, which begins http:// or https://", text)
		}
		c.nodes = append(c.nodes, Node{URL: text, HTTP: shared})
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
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, Protocols: &protocols,
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: idleConnectionsMax, IdleConnTimeout: 90 * time.Second,
	}
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: NewTransport(), CheckRedirect: refuseRedirect}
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
func (c *Client) BeforeHandoff(ctx context.Context) bool {
	past := func(node candidate) bool { return node.answered && node.status.Phase != rest.PhaseWork }
	found, _ := c.candidates(ctx)
	if !slices.ContainsFunc(found, past) {
		found, _ = c.allCandidates(ctx)
	}
	return len(found) > 0 && !slices.ContainsFunc(found, past)
}

// Network returns the network file, or nil if none was given.
func (c *Client) Network() *network.File { return c.network }

// balanceLagMaxMs is how far a proved balance may be behind the finalized block, or the clock. With no slack,
// a liar could spoil every honest proof by showing the next block.
const balanceLagMaxMs = 60_000

// Account reads a balance. At [rest.ViewFinalized] it is proved, unless the nodes are trusted. An old block
// can be proved too, so all the nodes are asked, and the newest counts: one honest node makes it recent, or an error.
//
// At [rest.ViewHead], which is all that there is before the handoff, it is one node's word.
func (c *Client) Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error) {
	if c.trusting || at == rest.ViewHead {
		account, err := first(ctx, c, func(ctx context.Context, node Node) (rest.Account, error) {
			return node.Account(ctx, address, at)
		})
		if err == nil && at == rest.ViewHead {
			account.Address, account.Block.View = address, at // Whatever the node calls it.
		}
		return account, err
	}
	if at != rest.ViewFinalized {
		return rest.Account{}, fmt.Errorf("a balance can be proved at finalized, or read at head, but not at %.24q", at)
	}
	if err := c.renew(ctx); err != nil {
		return rest.Account{}, err
	}
	return c.proveAccount(ctx, address)
}

// errNothingNewer is the answer of a node that has proved how far its chain is final, but no recent balance.
var errNothingNewer = errors.New("it proves no recent balance")

// proveAccount lets only a proof that is recent by our clock cut the other nodes short. An older one is a liar's, or
// comes from a stall, and counts only if every upgraded node has shown how far its chain is final.
func (c *Client) proveAccount(ctx context.Context, address ledger.Address) (rest.Account, error) {
	var mu sync.Mutex // Guards the two below.
	var old []rest.Account
	var finalMs uint64
	proved, err := every(ctx, c, hedgeDelay, func(ctx context.Context, node Node) (account rest.Account, _ error) {
		proof, err := get[rest.BalanceProof](ctx, node, fmt.Sprintf("/v1/accounts/%s/proof", address))
		if err == nil {
			account, err = c.verifier.VerifyBalance(ctx, node, address, &proof)
		}
		if err == nil && int64(account.Block.TimeMs)+balanceLagMaxMs < c.now().UnixMilli() {
			mu.Lock()
			defer mu.Unlock()
			old = append(old, account)
			return account, fmt.Errorf("%w: block %d is over a minute old by this machine's clock, so all the nodes must answer",
				errNothingNewer, account.Block.Height)
		}
		// In a stall an honest node may have no balance to prove, and can still show that another's is old.
		if hasCode(err, rest.CodeSyncing) {
			ctx, cancel := context.WithTimeout(ctx, answerTimeout)
			defer cancel()
			if blocks, _ := c.runFrom(ctx, node, "from=finalized"); len(blocks) > 0 {
				mu.Lock()
				defer mu.Unlock()
				finalMs = max(finalMs, blocks[len(blocks)-1].Header.TimeMs)
				return account, fmt.Errorf("%w: %w", errNothingNewer, err)
			}
		}
		return account, err
	})
	mu.Lock()
	defer mu.Unlock()
	if allSay(func(err error) bool { return errors.Is(err, errNothingNewer) }, err) {
		proved = old
	}
	if len(proved) == 0 {
		return rest.Account{}, err
	}
	newest := slices.MaxFunc(proved, func(a, b rest.Account) int { return cmp.Compare(a.Block.Height, b.Block.Height) })
	if newest.Block.TimeMs+balanceLagMaxMs < finalMs {
		return rest.Account{}, fmt.Errorf("the newest proof is of block %d, over a minute before the finalized one",
			newest.Block.Height)
	}
	return newest, nil
}
