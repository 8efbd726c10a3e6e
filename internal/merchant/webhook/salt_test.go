package webhook

import (
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAnEventHasItsMemoAsItWasOrdered(t *testing.T) {
	entry := client.Entry{FeedEntry: rest.FeedEntry{Memo: ledger.Salted([]byte("tea"))}}
	if memo := eventOf([32]byte{}, entry).Data.Memo; string(memo) != "tea" {
		t.Errorf("the memo is %q", memo)
	}
}
