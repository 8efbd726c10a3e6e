package observe

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestAHeadThatIsFinalAlreadyIsReadAsFinal(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		view, height := "finalized", 1
		switch path.Base(r.URL.Path) {
		case "head":
			view = "head"
		case "0", "block0":
			height = 0
		}
		_, _ = fmt.Fprintf(w, `{"view": %q, "height": %d, "hash": "block%[2]d", "parent_hash": "block0"}`, view, height)
	}))
	defer node.Close()

	var read record.Node
	if err := NewArchive(NewClient([]string{node.URL}), true).ReadChain(t.Context(), &read); err != nil {
		t.Fatal(err)
	}
	if len(read.Chain) != 2 || read.FinalizedCount != 2 {
		t.Errorf("%d of %d blocks were read as final, want both of two", read.FinalizedCount, len(read.Chain))
	}
}
