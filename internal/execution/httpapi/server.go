package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	headerBytesMax = 8 << 10
	// bodyBytesMax is five times the largest transfer, which leaves room for any indentation.
	bodyBytesMax    = 4 << 10
	readTimeout     = 10 * time.Second
	writeTimeout    = 30 * time.Second
	idleTimeout     = 90 * time.Second
	shutdownTimeout = 2 * time.Second
)

// Serve answers clients until ctx ends. Waiting calls are then given their status as it stands.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	sockets, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return fmt.Errorf("the HTTP API is served over TCP, not on a %T", listener)
	}
	s.reentrance = newReentrance(listener.Addr())
	parts, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:        s.router(),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext:    withConnection,
		ConnState:      s.places.follow,
		MaxHeaderBytes: headerBytesMax,
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	doorstep := newDoorstep(s.answerUnplaced)
	defer doorstep.callers.Wait()
	for _, door := range []net.Listener{entrance{sockets, s.clients, s.places, doorstep}, s.reentrance} {
		parts.Go(func() error {
			if err := server.Serve(door); !errors.Is(err, http.ErrServerClosed) {
				return fmt.Errorf("serve the HTTP API: %w", err)
			}
			return nil
		})
	}
	s.answerHeld(ctx)
	s.places.closeIdle()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close()
	}
	return parts.Wait()
}

func (s *Server) router() http.Handler {
	mux := http.NewServeMux()
	routes := s.routes()
	for i := range routes {
		mux.Handle(routes[i].path, s.endpoint(&routes[i]))
	}
	if s.Dashboard != nil {
		mux.Handle("/dashboard/", s.endpoint(&route{id: "dashboard", method: http.MethodGet, handle: s.dashboard}))
	}
	notFound := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		writeProblem(w, rest.NewProblem(rest.CodeNotFound, "there is no such call; /docs lists them"))
	})
	mux.Handle("/", notFound)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any page may call: nothing here depends on cookies or on who is asking.
		w.Header()[allowOriginHeader] = anyOrigin
		// The router would redirect these, and a redirect is not among our answers.
		if p := r.URL.Path; path.Clean(p) != p && p != "/dashboard/" || !strings.HasPrefix(p, "/") {
			notFound(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

const allowOriginHeader = "Access-Control-Allow-Origin"

var (
	anyOrigin       = []string{"*"}
	jsonContentType = []string{"application/json"}
	noStore         = []string{"no-store"}
)

// endpoint wraps a route's handler in all that the routes share.
func (s *Server) endpoint(at *route) http.Handler {
	s.answers.WithLabelValues(at.id, succeeded)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodOptions {
			allowBrowsers(w, at.method)
		} else if err := s.call(at, w, r); !errors.Is(err, errHeld) {
			s.conclude(at.id, w, err)
		}
	})
}

const succeeded = "ok"

// conclude counts a call, and answers one that failed.
func (s *Server) conclude(call string, w http.ResponseWriter, err error) {
	if err == nil {
		s.answers.WithLabelValues(call, succeeded).Inc()
		return
	}
	problem := s.problemOf(call, err)
	s.answers.WithLabelValues(call, string(problem.Code)).Inc()
	writeProblem(w, problem)
}

func (s *Server) call(at *route, w http.ResponseWriter, r *http.Request) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("panic: %v\n%s", failure, debug.Stack())
		}
	}()
	if r.Method != at.method && (r.Method != http.MethodHead || at.method != http.MethodGet) {
		w.Header().Set("Allow", at.method)
		return rest.NewProblem(rest.CodeMethodNotAllowed, "use %s for this call", at.method)
	}
	if slices.Contains(at.problems, rest.CodeSyncing) && at.cost != free {
		if err := s.serving(); err != nil {
			return err
		}
	}
	if at.cost != free && !clientOf(r).requests.Allow() {
		return rest.NewProblem(rest.CodeBusy, "your address may make %d requests a second here; slow down, or use another node",
			s.Limits.RequestsPerSecond)
	}
	if at.cost == bulky {
		return s.serveBulky(r, at.handle, func(reply *draft) { reply.sendTo(w) })
	}
	return at.handle(w, r)
}

func errStopping() error { return rest.NewProblem(rest.CodeBusy, "this node is stopping; use another") }

// problemOf keeps the node's own failures for its log: a client can do nothing about them but go elsewhere.
func (s *Server) problemOf(call string, err error) *rest.Problem {
	if problem, ok := errors.AsType[*rest.Problem](err); ok {
		return problem
	}
	s.failures.Do(func() { s.Logger.Error("could not answer a client", "call", call, "error", err) })
	return rest.NewProblem(rest.CodeBusy, "this node could not answer, and has logged why; use another").WithStatus(http.StatusServiceUnavailable)
}

func allowBrowsers(w http.ResponseWriter, method string) {
	w.Header().Set("Access-Control-Allow-Methods", method)
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type, Last-Event-ID, Cache-Control")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

func writeProblem(w http.ResponseWriter, problem *rest.Problem) {
	if problem.Code == rest.CodeBusy || problem.Code == rest.CodeSyncing {
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	}
	body, _ := json.Marshal(problem) // Strings and numbers cannot fail.
	w.Header().Set("Content-Type", rest.ProblemContentType)
	write(w, problem.Status, append(body, '\n'))
}

func writeJSON(w http.ResponseWriter, status int, answer any) error {
	body, err := json.Marshal(answer)
	if err != nil {
		return err
	}
	w.Header()["Content-Type"] = jsonContentType
	write(w, status, append(body, '\n'))
	return nil
}

// write ignores failure, which means that the client has gone.
func write(w http.ResponseWriter, status int, body []byte) {
	w.Header()["Cache-Control"] = noStore
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
