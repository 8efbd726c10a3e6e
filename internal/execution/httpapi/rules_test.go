package httpapi

import (
	"net/http"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// The first release's refund reads the sale's block before it signs, and would pay without seeing a refund step.
func TestTheFirstReleaseIsGivenNoBlockOfVersion3AndSoRefundsNoSaleInIt(t *testing.T) {
	n := bundlingNode(t)
	read := func(query, accept string) reply {
		return n.do(http.MethodGet, "/v1/ledger?"+query, nil, http.Header{"Accept": {accept}})
	}
	for _, accept := range []string{"*/*", "", "*/*; rules=2", "*/*; rules=three"} {
		read("from=finalized", accept).wantProblem(400, rest.CodeMalformed)
		read("from=1", accept).wantProblem(400, rest.CodeMalformed)
		if mined := read("from=1&limit=1", accept); mined.status != 200 {
			t.Errorf("with %q, an earlier block gives %s", accept, mined.body)
		}
	}
	if all := read("from=1", rest.AcceptRules()); all.status != 200 {
		t.Errorf("this release is told %s", all.body)
	}
}
