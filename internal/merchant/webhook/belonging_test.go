package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// unheard subscribes accounts to a server that takes nothing, so that their events stay in the queue.
func unheard(t *testing.T, accounts ...ledger.Address) (all []Subscription) {
	url, _ := receiver(t)
	for _, account := range accounts {
		all = append(all, Subscription{account, url, secret})
	}
	return all
}

// paying returns a chain whose blocks each pay both accounts.
func paying(id byte, blocks int) chain {
	return chain{id: wire.Hash{id}, payees: slices.Repeat([][]ledger.Address{{shop, rival}}, blocks), read: make(chan uint64, 1)}
}

func readAll(t *testing.T, config Config, feed chain) error {
	config.Feed = feed
	return refusal(t, config, feed)
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("it ended with %v, want %q", err, words)
	}
}

// trusted is a feed with no network file, which learns its chain from the first answer.
type trusted struct {
	chain

	answered *atomic.Bool
}

func (f trusted) Status(ctx context.Context) (rest.Status, error) {
	f.answered.Store(true)
	return f.chain.Status(ctx)
}

func (f trusted) ChainID() (id wire.Hash) {
	if f.answered.Load() {
		return f.id
	}
	return id
}

// The other chain has no new block, so only a check that comes before all reading refuses these.
func TestAnotherChainsEventsAreNeverDelivered(t *testing.T) {
	config := configure(t, chain{}, unheard(t, shop)...)
	mustDo(t, readAll(t, config, paying(1, 2)))
	url, deliveries := receiver(t)
	config.Subscriptions[0].URL = url

	wantRefusal(t, readAll(t, config, paying(2, 0)), "cursor of chain")
	live := trusted{paying(2, 0), new(atomic.Bool)}
	config.Feed = live
	wantRefusal(t, refusal(t, config, live.chain), "cursor of chain")
	mustDo(t, os.Remove(config.CursorFile))
	wantRefusal(t, readAll(t, config, paying(2, 0)), "events of chain")
	if len(deliveries) > 0 {
		t.Errorf("the other chain's server was sent %+v", (<-deliveries).WebhookEvent)
	}
	mustDo(t, readAll(t, config, paying(1, 2)))
}

func TestAQueueOfTheFirstReleaseTakesItsChainFromItsCursor(t *testing.T) {
	config := configure(t, chain{}, unheard(t, shop)...)
	mustDo(t, os.CopyFS(config.CursorFile+".queue", os.DirFS(firstReleaseQueue(t, false, rival))))
	wantRefusal(t, readAll(t, config, paying(2, 0)), "which chain")
	cursor := fmt.Appendf(nil, `{"chain_id":"%s","cursor":"2-0","queued":1}`, wire.Hash{1})
	mustDo(t, os.WriteFile(config.CursorFile, cursor, 0o600), readAll(t, config, paying(1, 0)), os.Remove(config.CursorFile))
	wantRefusal(t, readAll(t, config, paying(2, 0)), "events of chain")
}

func TestAnotherCursorsQueueIsRefused(t *testing.T) {
	ours, theirs := configure(t, chain{}, unheard(t, shop)...), configure(t, chain{}, unheard(t, rival)...)
	mustDo(t, readAll(t, ours, paying(1, 2)), readAll(t, theirs, paying(1, 3)),
		os.RemoveAll(ours.CursorFile+".queue"), os.Rename(theirs.CursorFile+".queue", ours.CursorFile+".queue"))
	wantRefusal(t, readAll(t, ours, paying(1, 3)), "another cursor's")
}

func TestNowIsRefusedOnceTheCursorAndTheQueueAreBothLost(t *testing.T) {
	config := configure(t, chain{}, unheard(t, shop)...)
	config.From = client.CursorNow
	mustDo(t, readAll(t, config, paying(1, 2)), os.Remove(config.CursorFile),
		os.RemoveAll(config.CursorFile+".queue"), os.Mkdir(config.CursorFile+".queue", 0o700))
	wantRefusal(t, readAll(t, config, paying(1, 3)), "webhooks begin")

	config.Feed = paying(1, 3)
	mustDo(t, Begin(t.Context(), config))
	wantRefusal(t, Begin(t.Context(), config), "begun already")
}

func wantQueued(t *testing.T, config Config, account ledger.Address, want ...uint64) {
	t.Helper()
	q, err := openQueue(config.CursorFile+".queue", nil)
	mustDo(t, err)
	defer q.close()
	var heights []uint64
	for _, body := range bodiesOf(t, q, account) {
		var event rest.WebhookEvent
		mustDo(t, json.Unmarshal([]byte(body), &event))
		heights = append(heights, event.Data.Block.Height)
	}
	if !slices.Equal(heights, want) {
		t.Errorf("%s has events of blocks %v, want %v", account, heights, want)
	}
}

func TestAnAccountThatWasLeftOutGoesOnFromWhereItLeft(t *testing.T) {
	both := configure(t, chain{}, unheard(t, shop, rival)...)
	one := both
	one.Subscriptions = both.Subscriptions[:1]
	for blocks, config := range []Config{one, both, one, one, both, both, one} {
		mustDo(t, readAll(t, config, paying(1, blocks+1)))
	}
	wantQueued(t, both, shop, 1, 2, 3, 4, 5, 6, 7)
	wantQueued(t, both, rival, 2, 3, 4, 5, 6)

	pruned := paying(1, 8)
	pruned.prunedBelow = 8
	err := readAll(t, both, pruned)
	if wantRefusal(t, err, "--from 8-0"); !errors.Is(err, client.ErrHistoryMissing) {
		t.Fatalf("with its gap pruned it ended with %v", err)
	}
	both.From = "8-0"
	mustDo(t, os.Remove(both.CursorFile), readAll(t, both, pruned), readAll(t, both, pruned))
	wantQueued(t, both, rival, 2, 3, 4, 5, 6, 8)
}

func TestPassingOverAPrunedGapCostsNoOtherAccountItsEvents(t *testing.T) {
	all := configure(t, chain{}, unheard(t, ledger.Address{9, 9}, shop, rival)...)
	for run, listed := range []int{3, 2, 2, 1} {
		config := all
		config.Subscriptions = all.Subscriptions[:listed]
		mustDo(t, readAll(t, config, paying(1, run+1)))
	}
	pruned := paying(1, 5)
	pruned.prunedBelow = 3
	wantRefusal(t, readAll(t, all, pruned), "--from 5-0")
	all.From = "5-0"
	mustDo(t, os.Remove(all.CursorFile), readAll(t, all, pruned))
	wantQueued(t, all, shop, 1, 2, 3, 4, 5)
	wantQueued(t, all, rival, 1, 5)
}

func TestAQueueFromBeforeAnAccountWasLeftOutIsOlderThanItsCursor(t *testing.T) {
	both := configure(t, chain{}, unheard(t, ledger.Address{9, 9}, shop)...)
	quiet, folder, backup := both, both.CursorFile+".queue", t.TempDir()
	quiet.Subscriptions = both.Subscriptions[:1]
	mustDo(t, readAll(t, both, paying(1, 1)), os.CopyFS(backup, os.DirFS(folder)), readAll(t, quiet, paying(1, 2)))
	mustDo(t, os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup)))
	wantRefusal(t, readAll(t, both, paying(1, 3)), "older than its cursor")
}

// awayFromBlock2 has read three blocks, with the rival listed only for the first, and has then lost its cursor file.
func awayFromBlock2(t *testing.T) Config {
	both := configure(t, chain{}, unheard(t, shop, rival)...)
	one := both
	one.Subscriptions = both.Subscriptions[:1]
	mustDo(t, readAll(t, both, paying(1, 1)), readAll(t, one, paying(1, 3)), os.Remove(both.CursorFile))
	both.From = "4-0"
	return both
}

func TestAnAccountThatWasLeftOutCatchesUpAfterALostCursor(t *testing.T) {
	config := awayFromBlock2(t)
	mustDo(t, readAll(t, config, paying(1, 4)))
	wantQueued(t, config, shop, 1, 2, 3, 4)
	wantQueued(t, config, rival, 1, 2, 3, 4)
}

func TestAfterALostCursorAPrunedGapIsPassedOverOnlyAsItsRefusalSays(t *testing.T) {
	config, pruned := awayFromBlock2(t), paying(1, 5)
	pruned.prunedBelow = 3
	for range 2 { // A service that restarts by itself has not chosen to pass over anything.
		wantRefusal(t, readAll(t, config, pruned), "--from 4-0")
	}
	config.From = "5-0"
	mustDo(t, os.Remove(config.CursorFile))
	wantRefusal(t, readAll(t, config, pruned), "--from 5-0")
	mustDo(t, os.Remove(config.CursorFile), readAll(t, config, pruned))
	wantQueued(t, config, rival, 1, 5)
}
