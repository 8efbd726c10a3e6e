package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Serve answers clients until ctx ends. Long polls are then given their status as it stands.
func (s *Server) Serve(ctx context.Context, listeners ...net.Listener) error {
	parts, ctx := errgroup.WithContext(ctx)
	s.stopping = ctx.Done()
	parts.Go(func() error { s.followFinality(ctx); return nil })
	parts.Go(func() error { s.recordActivity(ctx); return nil })
	parts.Go(func() error { return s.gate.Serve(ctx, s.router(), listeners...) })
	return parts.Wait()
}

// Prefer wraps the handler of the consensus layer's calls, which then go before those of clients.
func (s *Server) Prefer(blocks http.Handler) http.Handler { return s.gate.Prefer(blocks) }

// AtBlock reports whether a call of the consensus layer's is under way.
func (s *Server) AtBlock() bool { return s.gate.AtBlock() }

func (s *Server) overloaded() bool { return s.Overloaded != nil && s.Overloaded() }

func (s *Server) router() http.Handler {
	mux := http.NewServeMux()
	routes := s.routes()
	for i := range routes {
		mux.Handle(routes[i].path, s.endpoint(&routes[i]))
	}
	if s.Dashboard != nil {
		files := route{id: "dashboard", method: http.MethodGet, handle: s.dashboard, anyQuery: true}
		mux.Handle("/dashboard/", s.endpoint(&files))
	}
	notFound := s.endpoint(&route{id: "unknown"})
	mux.Handle("/", notFound)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any page may call: nothing here depends on cookies or on who is asking.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		// The router would redirect these, and a redirect is not among our answers.
		p := r.URL.EscapedPath()
		if path.Clean(p) != p && p != "/dashboard/" || !strings.HasPrefix(p, "/") || r.URL.Path == "/dashboard" {
			notFound.ServeHTTP(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

const succeeded = "ok"

// endpoint wraps a route's handler in all that the routes share.
func (s *Server) endpoint(at *route) http.Handler {
	answered := s.answers.WithLabelValues(at.id, succeeded)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &call{Call: s.gate.Begin(w, r), w: w, r: r, began: time.Now()}
		if err := s.dispatch(at, c); err != nil {
			s.refuse(at, c, err)
			return
		}
		answered.Inc()
	})
}

func (s *Server) refuse(at *route, c *call, err error) {
	if !c.Metered() {
		// A request that is wrong from the start waits for a turn too, or it would be the cheapest flood.
		_ = c.Turn(c.r.Context(), func() error { return nil })
	}
	problem := s.problemOf(at.id, err)
	if problem.Code == rest.CodeBusy && at.needsChain() && !s.Chain.NamesFinal() {
		// A client that is told busy keeps to its node, and this one may not catch up for as long as a stall lasts.
		problem = s.problemOf(at.id, s.whySyncing())
	}
	if problem.Code == rest.CodeSyncing && c.r.Method == http.MethodPost && !c.streaming {
		s.pauseIfCrowded(c)
	}
	s.answers.WithLabelValues(at.id, string(problem.Code)).Inc()
	// An EventSource that is answered with an error status closes for good, and it resumes just when a node is starting.
	resuming := c.r.Method == http.MethodGet && c.wantsStream() && c.r.Header.Get("Last-Event-ID") != ""
	if c.streaming || resuming && problem.Code == rest.CodeSyncing {
		_ = c.sendEvents(appendEvent(nil, rest.EventProblem, "", problem))
	}
	if !c.streaming {
		writeProblem(c.w, problem, c.retryAfter)
	}
}

// pauseIfCrowded is for a node that is behind. The crowd that it would send away at once would keep it there: the quickest
// node gets the most calls, and one that has just started cannot know that the network is overloaded.
func (s *Server) pauseIfCrowded(c *call) {
	prompt := s.promptSyncing
	if s.Pool.Throttled() {
		prompt = s.promptRefusals
	}
	if !prompt.Allow() && c.MayWait(admission.Pause) {
		await.Sleep(c.r.Context(), pauseFor)
	}
}

func (s *Server) dispatch(at *route, c *call) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("panic: %v\n%s", failure, debug.Stack())
		}
	}()
	if admission.HeadersTooLong(c.r) {
		return unreadable()
	}
	if c.r.ContentLength != 0 && (at.body == nil || c.r.Method != at.method) {
		// Until a body has been read, net/http does not notice that the client has gone.
		if _, err := c.readBody(transferBytesMax, "this call takes none"); err != nil {
			return err
		}
	}
	switch {
	case c.r.Method != http.MethodOptions || at.method == "":
		if err := at.checkMethod(c.w, c.r); err != nil {
			return err
		}
	case at.healthCheck && c.r.Header.Get("Access-Control-Request-Method") == "":
		// This is no browser's preflight. Some load balancers probe so, and take any success for health.
	default:
		return c.answer(c.Turn, func(w http.ResponseWriter) error { allowBrowsers(w, at.method); return nil })
	}
	if at.method == http.MethodGet {
		if err := c.YieldToBlocks(c.r.Context(), at.healthCheck); err != nil {
			return err
		}
	}
	if at.needsChain() {
		if err := s.serving(); err != nil {
			return err
		}
	}
	if err := at.checkQuery(c.r); err != nil {
		return err
	}
	if !at.anyQuery {
		if err := s.awaitFresh(c, at.provesRow); err != nil {
			return err
		}
		if err := s.awaitPresent(c, at.claim, at.provesRow); err != nil {
			return err
		}
	}
	if at.serve != nil {
		return at.serve(c)
	}
	turn := c.Turn
	if at.healthCheck {
		turn = c.UrgentTurn
	}
	return c.answer(turn, func(w http.ResponseWriter) error { return at.handle(w, c.r) })
}

func (r *route) needsChain() bool {
	return slices.Contains(r.problems, rest.CodeSyncing) && !r.healthCheck
}

func (r *route) checkMethod(w http.ResponseWriter, request *http.Request) error {
	switch method := request.Method; {
	case r.method == "":
		return rest.NewProblem(rest.CodeNotFound, "there is no such call; /docs lists them")
	case method != r.method && (method != http.MethodHead || r.method != http.MethodGet):
		w.Header().Set("Allow", r.method)
		return rest.NewProblem(rest.CodeMethodNotAllowed, "use %s for this call", r.method)
	}
	return nil
}

// checkQuery refuses what would otherwise be ignored, since ?att=head would quietly read something else.
// It leaves the parameters in the request's Form.
func (r *route) checkQuery(request *http.Request) error {
	text := request.URL.RawQuery
	if text == "" || r.anyQuery {
		return nil
	}
	given, err := url.ParseQuery(text)
	if err != nil {
		return rest.NewProblem(rest.CodeMalformed, "the query cannot be read (%.80v); escape its values", err)
	}
	for name, values := range given {
		i := slices.IndexFunc(r.parameters, func(p parameter) bool { return p.in == "query" && p.name == name })
		if i < 0 {
			return rest.NewProblem(rest.CodeMalformed, "this call has no parameter %.24q; /docs lists those it has", name)
		} else if len(values) > 1 && !r.parameters[i].repeats {
			return rest.NewProblem(rest.CodeMalformed, "%s is given %d times; give it once", name, len(values))
		}
	}
	request.Form = given
	return nil
}

func queryValue(r *http.Request, name string) string { return r.Form.Get(name) }

// problemOf keeps the node's own failures for its log: a client can do nothing about them but go elsewhere.
func (s *Server) problemOf(call string, err error) *rest.Problem {
	if problem, ok := errors.AsType[*rest.Problem](err); ok {
		return problem
	}
	if errors.Is(err, mempool.ErrFull) && s.Pool.Throttled() {
		return overloaded()
	} else if errors.Is(err, mempool.ErrFull) {
		return rest.NewProblem(rest.CodeBusy,
			"the mempool is full of transfers that go before this one; this is no verdict, so send it again shortly")
	}
	if refused, ok := errors.AsType[admission.Refusal](err); ok {
		return rest.NewProblem(rest.CodeBusy, "%v; try again shortly, or use another node", refused)
	}
	s.failures.Do(func() { s.Logger.Error("could not answer a client", "call", call, "error", err) })
	return rest.NewProblem(rest.CodeBusy, "this node could not answer, and has logged why; use another").
		WithStatus(http.StatusServiceUnavailable)
}

func allowBrowsers(w http.ResponseWriter, method string) {
	w.Header().Set("Access-Control-Allow-Methods", method)
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID, Cache-Control")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}
