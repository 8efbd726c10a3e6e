package admission

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	// patience is short enough that a client is told busy before it gives up and calls again.
	patience = time.Second
	// overdueMax is how much longer a call waits that is next in line. Only a node whose workers are stuck needs it all.
	overdueMax = 4 * patience
	// waitersPatience is for a call whose client has asked to wait. It is about twice what a full block takes on a busy core.
	waitersPatience = 3 * patience
	// Clients are a crowd once they hold one part in crowdShare of their memory. A call may then outlast its client by unwatchedMax.
	crowdShare, unwatchedMax = 8, 10 * time.Second
	// crowdedLineMax is how many of a client's calls may wait for a turn when it has no room to spare.
	crowdedLineMax = 256
)

// keepAlive tells a client how long it may stay idle. Node's fetch gives a connection up after 4 s unless it is told.
var keepAlive = []string{fmt.Sprint("timeout=", idleTimeout.Seconds())}

// Refusal is why a call was not served, in words for its client.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The refusals.
const (
	ErrTooFast Refusal = "your address is over this node's limit on requests a second"
	ErrNoTurn  Refusal = "this node has more calls than it can answer"
	ErrNoRoom  Refusal = "your address has as many calls open, or answers unread, as this node has room for"
	ErrTooSlow Refusal = "the headers did not arrive in time"
	ErrGone    Refusal = "the connection has ended"
)

// Call is one request's standing with the gate. Only the request's own goroutine, and the work that it is
// waiting for, may use it.
type Call struct {
	gate    *Gate
	client  *client
	account *account
	conn    *connection
	header  http.Header // Of the answer.
	// overRate is set if the client had made too many requests, until the call has stood aside for that.
	overRate bool
	// yielded is set if it has stood aside for slow blocks.
	yielded bool
	metered bool
	rank    rank
	kept    int
	// waitsUntil is when its client has had enough of waiting for turns. See [Call.WillWait].
	waitsUntil time.Time
}

// Begin counts a request of [Gate.Serve] against its client.
func (g *Gate) Begin(w http.ResponseWriter, r *http.Request) *Call {
	conn := r.Context().Value(connectionKey{}).(*connection)
	conn.asked.Store(true) // It may have come with the last request.
	conn.handled.Store(true)
	w.Header()["Keep-Alive"] = keepAlive
	c := conn.peer
	if origin := g.origin(conn.address, r.Header); origin != conn.address {
		c = g.clientAt(origin)
	}
	g.memory.assign(conn.account, &c.memory)
	return &Call{
		gate: g, client: c, account: conn.account, conn: conn, header: w.Header(), overRate: !c.requests.Allow(), rank: ordinary,
	}
}

// Turn runs work when the client's turn comes, and returns its error, or else why it was not run.
// The work must wait neither for the client nor for the chain.
//
// Once ctx has ended it is [ErrGone]. That is never [ErrNoTurn], after which a caller may ask again,
// since asking would then take no time: a client that closes only its own half can still be written to.
func (c *Call) Turn(ctx context.Context, work func() error) error {
	return c.turn(ctx, &job{work: work})
}

func (c *Call) turn(ctx context.Context, j *job) error {
	if ctx.Err() != nil {
		c.metered = true
		return ErrGone
	}
	limit := patience
	if c.yielded {
		limit /= 2
	}
	patient, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if c.standAside(patient) {
		return ErrTooFast
	}
	if c.rank == ordinary && c.gate.turns.queued(&c.client.time) >= crowdedLineMax && !c.MayWait(Pause) {
		c.header.Set("Connection", "close")
		return ErrNoRoom
	}
	turns := c.gate.turns
	turns.add(&c.client.time, c.rank, j)
	done, err := j.await(patient)
	if !done && ctx.Err() == nil {
		if more := turns.promote(j, c.stillWaits()); more > 0 {
			ctx, cancel := context.WithTimeout(ctx, more)
			defer cancel()
			done, err = j.await(ctx)
		}
	}
	if done {
		return err
	}
	return turns.withdraw(j)
}

// WillWait says that the client has asked to wait so long for its answer. The call then outlasts a slow block, since a place
// in line costs nothing, and a refusal brings the client back. A batch may come back as a call for each of its transfers.
func (c *Call) WillWait(wait time.Duration) {
	c.waitsUntil = time.Now().Add(min(wait, waitersPatience))
}

// Unwatch is for a call that will wait no longer than that, and comes before it reads its body. net/http keeps a second goroutine
// for each call, to see its client hang up, and the collector scans them all. In a crowd a short call does without, and runs its course.
func (c *Call) Unwatch(wait time.Duration) {
	if wait <= unwatchedMax && c.gate.Usage().Bytes > c.gate.config.MemoryBytes/crowdShare {
		c.conn.unwatched.Store(true)
	}
}

// stillWaits returns how much longer the call may stay in line for that reason.
func (c *Call) stillWaits() time.Duration {
	if left := time.Until(c.waitsUntil); left > 0 && c.MayWait(Pause) {
		return left
	}
	return 0
}

// Subnet names the client's subnet, the same in every run.
func (c *Call) Subnet() uint64 { return c.client.subnet.name }

// Favor puts the call's turns ahead of its own client's other calls. It gains nothing on other
// clients or on blocks, so it may rest on a claim that has not been checked.
func (c *Call) Favor() { c.rank = favored }

// UrgentTurn is a [Call.Turn] that is never refused while ctx lasts. It is for health checks, and
// for finishing what has been accepted, so the work must be brief.
func (c *Call) UrgentTurn(ctx context.Context, work func() error) error {
	if c.standAside(ctx); ctx.Err() != nil {
		return ErrGone
	}
	err := c.gate.turns.do(ctx, &c.client.time, urgent, &job{work: work})
	if errors.Is(err, ErrNoTurn) {
		return ErrGone
	}
	return err
}

// Chore is for work that may take seconds, and so must not be done in a turn. Chores are done one at a
// time, fairly between clients.
func (c *Call) Chore(ctx context.Context, chore func()) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.gate.chores.do(ctx, &c.client.chores, ordinary, &job{work: func() error { chore(); return nil }})
}

// Metered reports whether the call has asked for a turn. No call may be answered before it has.
func (c *Call) Metered() bool { return c.metered }

// A Stay is a reason for a call to stay open without working. Its value is how many 32nds of the budget
// may be in use for that to be allowed, so a client's many long polls leave room for its better reasons.
type Stay int

const (
	// Poll is a long poll for one transfer, or a stream.
	Poll Stay = 26
	// Pause is a second's delay before an answer that would only bring its client straight back.
	Pause Stay = 29
	// Priority is a wait for many transfers, or for one that outbids a backlog.
	Priority Stay = 30
)

// MayWait reports whether there is room for the call to stay open.
func (c *Call) MayWait(stay Stay) bool { return c.gate.memory.roomy(c.account, stay) }

// Reserve charges for an answer of that size until the call ends, or reserves again.
func (c *Call) Reserve(bytes int) error {
	if !c.gate.memory.reserve(c.account, c.kept+bytes) {
		return ErrNoRoom
	}
	return nil
}

// Keep charges for what the call will hold until it ends, beside its request and its answer.
func (c *Call) Keep(bytes int) error {
	err := c.Reserve(bytes)
	if err == nil {
		c.kept += bytes
	}
	return err
}

// DropBody ends the charge for a request's body, when the call holds neither it nor anything decoded
// from it that [Call.Keep] has not charged for. Otherwise a batch would pay for its text while it waits.
func (c *Call) DropBody(body []byte) { c.gate.memory.forget(c.account, len(body)*bytesPerByte) }

// standAside delays a call that is over its client's rate, and reports whether it was. If there is
// no room for it to wait, the client must connect again instead.
func (c *Call) standAside(ctx context.Context) bool {
	if c.metered = true; !c.overRate {
		return false
	}
	if c.overRate = false; !c.MayWait(Poll) {
		c.header.Set("Connection", "close")
		return true
	}
	select {
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return true
}
