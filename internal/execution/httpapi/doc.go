// Package httpapi is a node's public face: the calls of docs/api.md.
//
// It promises:
//
//   - "Rejected" is said on two grounds only: a finalized block declined the transfer, or finalized
//     time passed its expiry and this node holds every block that could have included it.
//   - Every read is labelled head or finalized, and head is refused unless the chain vouches for it.
//   - Every failure is a problem document with a stable code. There is no 500: a node that cannot
//     answer says busy, so that the client asks another.
//   - Every request is metered by package admission, and ends when its client goes. More calls than
//     the node can answer are told busy, and do not hold up its blocks.
//   - No limit on waiting refuses a transfer: a long poll that finds no room is answered at once.
//   - Nothing here reaches keys, profiles or the engine API.
//
// One table of routes drives both the router and the OpenAPI description, whose schemas huma
// derives from package rest. Requests are routed by net/http itself: huma's own handlers report
// errors through a process-wide hook, and a test process holds several nodes.
package httpapi
