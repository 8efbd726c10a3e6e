// Package rest holds the JSON shapes and error codes of a node's HTTP API.
//
// The server, the Go client, the command line and the lab all use these types, and the OpenAPI
// description is derived from them (the doc and enum tags are its text), so the five cannot drift
// apart. The package knows nothing of HTTP servers.
//
// Names are snake_case. Money and work are decimal strings, because JavaScript numbers stop being
// exact at 2^53. Bytes are lower-case hex, and times are Unix milliseconds in fields ending in _ms.
package rest
