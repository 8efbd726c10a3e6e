package httpapi

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

//go:embed docs.html
var docsTemplate string

type codeMeaning struct {
	Code    rest.Code
	Meaning string
}

var codeMeanings = []codeMeaning{
	{rest.CodeMalformed, "The request cannot be read, is too large, or has a parameter that the call does not take."},
	{rest.CodeBadAddress, "An address has a typing error, or the payer is an account that cannot pay."},
	{rest.CodeBadSignature, "The payer did not sign these bytes for this chain. It says nothing of a correct copy."},
	{rest.CodeBadAmount, "The amount is 0 or not a decimal, or amount plus fee does not fit 64 bits."},
	{rest.CodeUnfunded, "The payer cannot cover the fee now. An overdraft is taken, and declined in a block."},
	{rest.CodeFeeTooLow, "The fee is below min_fee of /v1/status, which can fall. Sign again only once it has expired."},
	{rest.CodeExpiryTooFar, "The expiry is more than an hour ahead of this node's clock. Send it again later."},
	{rest.CodePastExpiry, "The expiry is behind this node's clock, but finalized time has not passed it. Send it again for the verdict."},
	{rest.CodeHistoryUnavailable, "This node does not hold the blocks that would settle the question. Ask one that keeps more."},
	{rest.CodeNoFinalityYet, "Nothing is final before the handoff is, or on a node that runs the old rules."},
	{rest.CodeNoBundlesYet, "Bundles begin with version 3 of the rules, and grants with version 4. This node's chain has not come so far."},
	{rest.CodeNoReceipt, "No finalized block holds the transfer."},
	{rest.CodeBusy, "A limit was reached. Wait for Retry-After, or use another node."},
	{rest.CodeSyncing, "The node cannot vouch for the head. Wait for Retry-After, or use another node."},
	{rest.CodeUnknownTransfer, "This node has not seen the transfer. That is no verdict."},
	{rest.CodeUnknownBlock, "This node holds no such block."},
	{rest.CodeUnknownEra, "The era has not closed, or closed before this node's checkpoint and is yet to be fetched."},
	{rest.CodeUnknownValidator, "The deposit for that key is not final yet, or has been paid out."},
	{rest.CodeNotFound, "There is no such call."},
	{rest.CodeMethodNotAllowed, "The call takes another method."},
}

// renderDocs lays out the OpenAPI description as one page with no scripts.
func renderDocs() ([]byte, error) {
	routes := new(Server).routes()
	description := describe(routes)
	var operations []*huma.Operation
	for i := range routes {
		item := description.Paths[routes[i].publicPath()]
		operations = append(operations, map[string]*huma.Operation{http.MethodGet: item.Get, http.MethodPost: item.Post}[routes[i].method])
	}
	layout, err := template.New("docs").Funcs(template.FuncMap{
		"typeOf":    typeOf,
		"shapeName": shapeName,
		"required":  func(of *huma.Schema, name string) bool { return slices.Contains(of.Required, name) },
		"shapeOf": func(content map[string]*huma.MediaType) string {
			for _, media := range slices.Sorted(maps.Keys(content)) {
				if content[media].Schema != nil {
					return shapeName(content[media].Schema)
				}
			}
			return ""
		},
	}).Parse(docsTemplate)
	if err != nil {
		return nil, err
	}
	var rendered bytes.Buffer
	err = layout.Execute(&rendered, map[string]any{
		"Info": description.Info, "Operations": operations, "Schemas": description.Components.Schemas.Map(), "Codes": codeMeanings,
	})
	return rendered.Bytes(), err
}

// shapeName names the structure that a schema holds, if any.
func shapeName(schema *huma.Schema) string {
	switch {
	case schema.Items != nil:
		return shapeName(schema.Items)
	case len(schema.AnyOf) > 0:
		return shapeName(schema.AnyOf[0])
	case schema.Ref != "":
		return path.Base(schema.Ref)
	}
	return ""
}

func typeOf(schema *huma.Schema) string {
	switch {
	case schema.Items != nil:
		return "list of " + typeOf(schema.Items)
	case len(schema.AnyOf) > 0:
		return typeOf(schema.AnyOf[0]) + " or null"
	case schema.Ref != "":
		return shapeName(schema)
	case len(schema.Enum) > 0:
		return strings.ReplaceAll(strings.Trim(fmt.Sprint(schema.Enum), "[]"), " ", " | ")
	case schema.Nullable:
		return schema.Type + " or null"
	}
	return schema.Type
}

// document serves bytes that are made when first asked for: most nodes never are.
func document(contentType string, render func() ([]byte, error)) func(http.ResponseWriter, *http.Request) error {
	render = sync.OnceValues(render)
	return func(w http.ResponseWriter, _ *http.Request) error {
		body, err := render()
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", contentType)
		write(w, http.StatusOK, body)
		return nil
	}
}

func (s *Server) dashboard(w http.ResponseWriter, r *http.Request) error {
	if s.Dashboard == nil {
		return document(htmlContentType, renderDocs)(w, r)
	}
	r.Header.Del("Range") // One request could ask for thousands of parts, and the files are small.
	get := *r
	get.Method = http.MethodGet // The answer to HEAD is that to GET, whose body net/http leaves out.
	s.Dashboard.ServeHTTP(w, &get)
	return nil
}

const htmlContentType = "text/html; charset=utf-8"
