// Package dashboard is the page that a node shows its operator. It is built into the program, and
// reads only the public API.
//
// With ?nodes=URL,URL it shows several nodes on this machine at once, and merges their trees of
// blocks. That is how a devnet shows the shadow chain, which no upgraded node holds.
package dashboard

import (
	"embed"
	"net/http"
	"strings"
)

//go:embed page
var files embed.FS

// policy keeps the page to itself and to loopback, so that a link cannot fill it from a stranger's node.
const policy = "default-src 'self'; connect-src 'self' http://127.0.0.1:* http://localhost:*"

// Handler serves the page at /, and its files under /dashboard/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		name, isFile := strings.CutPrefix(r.URL.Path, "/dashboard/")
		if !isFile || name == "" {
			name = "dashboard.html"
		}
		http.ServeFileFS(w, r, files, "page/"+name)
	})
}
