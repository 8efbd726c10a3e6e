// Package dashboard is the node's own page: its state for the operator, and an explorer of blocks, transfers,
// accounts and validators for everyone. It is built into the program, and reads only the public API.
//
// The page is plain JavaScript modules, with no build step. main.js chooses a view by the part of the address
// after #, so the node has one page to serve and every view has a link. The exception is verifier.js, which is the
// TypeScript SDK's receipt verifier, bundled by `npm run bundle` in sdk/typescript.
//
// With ?nodes=URL,URL it shows several nodes on this machine at once, and merges their trees of
// blocks. That is how a devnet shows the shadow chain, which no upgraded node holds.
//
// This tests the page in Chromium, and saves a picture of each view at both widths:
//
//	go test -tags e2e ./test/e2e/operators -run Dashboard -screenshots /tmp/pictures
package dashboard

import (
	"embed"
	"net/http"
	"strings"
)

//go:embed page
var files embed.FS

// policy keeps the page to itself and to loopback, so that a link cannot fill it from a stranger's node. Anyone
// can write a memo, so it also has the browser refuse every way of turning a string into markup or script.
const policy = "default-src 'self'; connect-src 'self' http://127.0.0.1:* http://localhost:*; " +
	"require-trusted-types-for 'script'; trusted-types 'none'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the page at /, and its files under /dashboard/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		name, isFile := strings.CutPrefix(r.URL.Path, "/dashboard/")
		if !isFile || name == "" {
			name = "dashboard.html"
		}
		http.ServeFileFS(w, r, files, "page/"+name)
	})
}
