// Package wallet makes the files of the wallet, a static page that any web server can host.
//
// page/wallet.js is bundled from sdk/typescript/wallet by `npm run bundle`. This package adds what the page is to trust: the
// network file, a checkpoint and the nodes. They are files of its own domain, so that no link and no node can choose them.
package wallet

import (
	"bytes"
	"compress/gzip"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

//go:embed page
var page embed.FS

// HeadersFile lists the headers that a host should add, in the form that Netlify and Cloudflare Pages read.
const HeadersFile = "_headers"

// nodeURL lets nothing through that could end a directive of the policy, or publish a password. Its group is the origin.
var nodeURL = regexp.MustCompile(`^(https://[A-Za-z0-9.-]+(?::\d+)?|http://(?:127\.0\.0\.1|localhost)(?::\d+)?)(?:/[\w./~-]*)?$`)

// headers are those that a page cannot set for itself. It is safe without them, since it refuses to run in a frame.
var headers = [][2]string{
	{"Content-Security-Policy", "frame-ancestors 'none'"},
	{"Cross-Origin-Opener-Policy", "same-origin"},
	{"X-Content-Type-Options", "nosniff"},
	{"Cache-Control", "no-cache"},
}

// Site holds each file's contents, by its name.
type Site map[string][]byte

// New returns the wallet for one network. The checkpoint may be empty while the network file's own validators can be trusted.
func New(file *network.File, checkpoint []byte, nodes []string) (Site, error) {
	if file.Beacon() == nil {
		return nil, errors.New("the network file has no validators, so the wallet could prove no payment; get the current one")
	}
	policy, err := policyFor(nodes)
	if err != nil {
		return nil, err
	}
	site := Site{"checkpoint.json": checkpoint, HeadersFile: []byte("/*\n")}
	for _, name := range []string{"index.html", "icon.svg", "wallet.css", "wallet.js"} {
		if site[name], err = fs.ReadFile(page, "page/"+name); err != nil {
			return nil, err
		}
	}
	site["index.html"] = bytes.Replace(site["index.html"], []byte("POLICY"), []byte(policy), 1)
	for _, header := range headers {
		site[HeadersFile] = fmt.Appendf(site[HeadersFile], "  %s: %s\n", header[0], header[1])
	}
	// The chain's id stands in for its genesis, whose accounts can run to megabytes.
	chainID := file.ChainID()
	site["settings.json"], err = json.Marshal(map[string]any{
		"nodes": nodes, "chain_id": chainID, "beacon_id": beacon.NewID(chainID, file.Beacon()),
		"network": network.File{
			Genesis:  network.Genesis{TimeMs: file.Genesis.TimeMs, MinFee: file.Genesis.MinFee},
			Handoff:  &network.Handoff{Beacon: file.Beacon(), Deserted: file.Handoff.Deserted},
			Currency: file.Currency, CheckpointLifetimeMs: file.CheckpointLifetimeMs, Predecessors: file.Predecessors,
		},
	})
	return site, err
}

// policyFor keeps the page to its own files and those nodes, and has the browser refuse every way of turning a string into
// markup or script. It is in the page, so that it holds on any host.
func policyFor(nodes []string) (string, error) {
	var origins []string
	for i, node := range nodes {
		parts := nodeURL.FindStringSubmatch(node)
		if parts == nil {
			return "", fmt.Errorf("node %d of the list is not one that a public page can call; give an https:// URL with no password, or one on loopback", i+1)
		}
		origins = append(origins, parts[1])
	}
	if len(origins) == 0 {
		return "", errors.New("the wallet needs at least one node")
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self' " + strings.Join(origins, " ") +
		"; require-trusted-types-for 'script'; trusted-types 'none'; base-uri 'none'; form-action 'none'", nil
}

// ServeHTTP serves the files as a host should.
func (s Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/")
	if name == "" {
		name = "index.html"
	}
	contents, found := s[name]
	if !found {
		http.NotFound(w, r)
		return
	}
	for _, header := range headers {
		w.Header().Set(header[0], header[1])
	}
	w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
	w.Header().Set("Vary", "Accept-Encoding")
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		contents = compress(contents)
		w.Header().Set("Content-Encoding", "gzip")
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(contents)))
	_, _ = w.Write(contents) // The browser may have gone.
}

func compress(contents []byte) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(contents) // Neither can fail on a buffer.
	_ = packer.Close()
	return packed.Bytes()
}
