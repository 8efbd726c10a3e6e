package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var awkward = []string{
	"", ".", "..", "-1", "0", "1e9", "18446744073709551615", "18446744073709551616", "18446744073709551615-4294967295",
	"%", "\x00", "null", "HEAD", strings.Repeat("9", 64), strings.Repeat("f", 2000),
}

// generator makes requests from nothing but the description, and from values that the node has
// given out, without which no id or address would ever be found.
type generator struct {
	spec *huma.OpenAPI
	seen []string
	paid ledger.Transfer
}

func (g *generator) text(t *rapid.T, pattern string) string {
	matching := slices.DeleteFunc(slices.Clone(g.seen), func(s string) bool { return !regexp.MustCompile(pattern).MatchString(s) })
	sources := []*rapid.Generator[string]{rapid.StringMatching(pattern), rapid.SampledFrom(awkward), rapid.String()}
	if len(matching) > 0 {
		sources = append(sources, rapid.SampledFrom(matching), rapid.SampledFrom(matching), rapid.SampledFrom(matching))
	}
	return rapid.OneOf(sources...).Draw(t, pattern)
}

// body starts from a good transfer, since a body with every field drawn fails at its first.
func (g *generator) body(t *rapid.T, schema *huma.Schema, good ledger.Transfer) []byte {
	var fields map[string]any
	text, _ := json.Marshal(good)
	_ = json.Unmarshal(text, &fields)
	properties := g.spec.Components.Schemas.SchemaFromRef(schema.Ref).Properties
	names := append(slices.Sorted(maps.Keys(properties)), "unknown")
	for _, name := range rapid.SliceOfN(rapid.SampledFrom(names), 0, 2).Draw(t, "changed") {
		switch property, how := properties[name], rapid.IntRange(0, 3).Draw(t, "how"); {
		case how == 0:
			delete(fields, name)
		case how == 1 || property == nil:
			fields[name] = rapid.SampledFrom([]any{nil, true, -1, 1.5, 1e30, "", []any{}, map[string]any{}}).Draw(t, "wrong type")
		case property.Type == huma.TypeInteger:
			fields[name] = rapid.Uint64().Draw(t, name)
		default:
			fields[name] = g.text(t, property.Pattern)
		}
	}
	text, _ = json.Marshal(fields)
	return rapid.OneOf(rapid.Just(text), rapid.Just(text), rapid.Just(text[:len(text)/2]), rapid.SliceOf(rapid.Byte())).Draw(t, "body")
}

func (g *generator) request(t *rapid.T, n *node, op *huma.Operation) reply {
	path, query, header := op.Path, url.Values{}, http.Header{}
	for _, p := range op.Parameters {
		// These are checked first, and so would often keep a request from its handler.
		rare := p.Name == "fresh" || p.Name == "max_age" || p.Name == "min_height"
		omitted := !p.Required && rapid.Bool().Draw(t, "omitted")
		if op.OperationID == "getHold" { // It needs all four of its own, so it would too seldom have them.
			omitted = omitted && rapid.Bool().Draw(t, "really") && rapid.Bool().Draw(t, "surely")
		}
		if omitted || rare && rapid.IntRange(0, 7).Draw(t, "rare") < 7 {
			continue
		}
		switch value := g.text(t, cmp.Or(p.Schema.Items, p.Schema).Pattern); {
		case p.Name == "terms" && rapid.Bool().Draw(t, "sound"): // Random bytes are never a grant.
			path = strings.Replace(path, "{terms}", fmt.Sprintf("%x", (&ledger.Grant{Keys: []ledger.Address{shop}, Threshold: 1}).Terms()), 1)
		case p.In == "path":
			path = strings.Replace(path, "{"+p.Name+"}", url.PathEscape(value), 1)
		case p.In == "header":
			header.Set(p.Name, url.PathEscape(value))
		case p.Name == "wait" && regexp.MustCompile(`^\+?[0-9.].*[smh]$`).MatchString(value):
			query.Set(p.Name, "1ms") // Any longer would be kept.
		case (p.Name == "min_height" || p.Name == "at") && regexp.MustCompile(`^0*([2-9]|[12][0-9])$`).MatchString(value):
			query.Set(p.Name, "1") // A height that is a moment ahead would be waited for.
		default:
			query.Set(p.Name, value)
		}
	}
	if age, err := time.ParseDuration(cmp.Or(query.Get("max_age"), "0")); err == nil && age >= 0 &&
		(query.Get("fresh") == "true" || query.Has("max_age")) {
		if query.Get("fresh") == "true" {
			query.Del("fresh")
		}
		query.Set("max_age", "1h") // With less it would wait for a block.
	}
	var body []byte
	if op.RequestBody != nil {
		good, _ := n.sign(nil)
		if op.OperationID == "askReceipt" {
			good = g.paid
		}
		body = g.body(t, &huma.Schema{Ref: "#/components/schemas/Transfer"}, good)
		if op.OperationID == "sendBatch" {
			body = slices.Concat([]byte(`{"transfers":[`), body, []byte("]}"))
		}
	}
	return n.do(op.Method, path+"?"+query.Encode(), body, header)
}

// The harness holds every answer against the description, and fails on anything that the node logs as its own failure.
func TestGeneratedRequestsGetOnlyDocumentedAnswers(t *testing.T) {
	staked := stakedNode(t, nil)
	g := &generator{spec: staked.spec, seen: []string{shop.String(), payer.String(), "head", "finalized", "now", "0", "5", "5-1"}}
	g.seen = append(g.seen, staked.payShop(2)[0].String(), staked.head().String())
	g.paid = staked.Chain.Block(staked.head()).Body.Transfers[0]
	if err := staked.Chain.AddEra(0, wire.MustMarshal(new(beacon.EraProof)), wire.Hash{}); err != nil {
		t.Fatal(err)
	}
	staked.listValidator(time.Now().Add(time.Hour), "")
	g.seen = append(g.seen, listedKey)
	behind := stakedNode(t, nil)
	behind.payShop(2)
	behind.lapseLease()
	nodes := []*node{staked, staked, staked, behind, startNode(t, nil), workNode(t, func(o *options) { o.legacy = true })}

	for _, path := range slices.Sorted(maps.Keys(g.spec.Paths)) {
		op := g.spec.Paths[path].Get
		if op == nil {
			op = g.spec.Paths[path].Post
		}
		statuses := map[int]bool{}
		takesInput := len(op.Parameters) > 0 || op.RequestBody != nil
		if !takesInput {
			for _, n := range nodes {
				statuses[n.do(op.Method, path, nil, nil).status/100] = true
			}
		} else {
			rapid.Check(t, func(r *rapid.T) {
				for _, n := range nodes {
					statuses[g.request(r, n, op).status/100] = true
				}
			})
		}
		if !statuses[2] || takesInput && !statuses[4] {
			t.Errorf("%s: the requests were not both good and bad: %v", path, statuses)
		}
	}
}

func TestTheDocsExplainEveryCodeAndLoadNothing(t *testing.T) {
	n := startNode(t, nil)
	page := string(n.get("/docs").body)
	for _, code := range n.spec.Components.Schemas.Map()["Problem"].Properties["code"].Enum {
		if anchor := rest.NewProblem(rest.Code(code.(string)), "").Type; !strings.Contains(page, `id="`+strings.TrimPrefix(anchor, "/docs#")+`"`) {
			t.Errorf("%s leads nowhere", anchor)
		}
	}
	if outside := regexp.MustCompile(`<script|src=|https?://`).FindString(page); outside != "" {
		t.Errorf("the page has %q", outside)
	}
}
