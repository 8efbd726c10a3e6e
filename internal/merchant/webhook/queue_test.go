package webhook

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func mustDo(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func bodiesOf(t *testing.T, q *queue, account ledger.Address) (bodies []string) {
	for next := uint64(0); ; {
		event, err := q.peek(account, next)
		if mustDo(t, err); event == nil {
			return bodies
		}
		bodies, next = append(bodies, string(event.body)), event.number+1
	}
}

// firstReleaseQueue writes an event for each account as the first release did, with Pebble's defaults.
func firstReleaseQueue(t *testing.T, flush bool, accounts ...ledger.Address) (dir string) {
	dir = t.TempDir()
	db, err := pebble.Open(dir, &pebble.Options{})
	mustDo(t, err)
	for i, account := range accounts {
		mustDo(t,
			db.Set(binary.BigEndian.AppendUint64(account[:], uint64(i)), fmt.Append(make([]byte, 16), i), nil),
			db.Set([]byte("count"), binary.BigEndian.AppendUint64(nil, uint64(i+1)), nil))
		if flush && i == len(accounts)/2 {
			mustDo(t, db.Flush())
		}
	}
	mustDo(t, db.Close())
	return dir
}

func TestAQueueOfTheFirstReleaseOpensWholeAndStillOpensThere(t *testing.T) {
	accounts := []ledger.Address{{0x00, 'f'}, {0xFF, 'l'}, {0xFF, 's'}, {'c', 'o', 'u', 'n', 't'}} // Beside the other rows.
	dir := firstReleaseQueue(t, true, accounts...)
	for round := range 3 {
		q, err := openQueue(dir, nil)
		mustDo(t, err)
		for i, account := range accounts {
			if got := bodiesOf(t, q, account); !slices.Equal(got, []string{fmt.Sprint(i)}) {
				t.Errorf("account %d has %q", i, got)
			}
		}
		if added := len(bodiesOf(t, q, shop)); added != round || q.count != uint64(len(accounts)+round) || !q.used {
			t.Errorf("after %d more events it holds %d of those, and counts %d", round, added, q.count)
		}
		mustDo(t, q.markUsed(), q.push([]client.Entry{{Account: shop}}), q.sync())
		q.close()

		earlier, err := pebble.Open(dir, &pebble.Options{})
		mustDo(t, err)
		mustDo(t, earlier.Compact(t.Context(), []byte{0}, []byte{0xFF, 0xFF}, false), earlier.Close())
	}
}

func TestAQueueWithAFlippedBitInItsManifestIsWholeOrRefused(t *testing.T) {
	for name, dir := range map[string]string{"new": t.TempDir(), "first release": firstReleaseQueue(t, false, shop, shop)} {
		q, err := openQueue(dir, nil)
		mustDo(t, err)
		if name == "new" {
			mustDo(t, q.push([]client.Entry{{Account: shop}, {Account: shop}}), q.db.Flush())
		}
		mustDo(t, q.push([]client.Entry{{Account: shop}}), q.sync())
		q.close()

		manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
		newest := slices.Max(manifests)
		manifest, err := os.ReadFile(newest)
		mustDo(t, err)
		for at := len(manifest) - 1; at >= 0; at -= 7 {
			copied, damaged := t.TempDir(), slices.Clone(manifest)
			damaged[at] ^= 1
			mustDo(t, os.CopyFS(copied, os.DirFS(dir)), os.WriteFile(filepath.Join(copied, filepath.Base(newest)), damaged, 0o600))
			if q, err = openQueue(copied, nil); err != nil {
				if !strings.Contains(err.Error(), "--from") || strings.Contains(err.Error(), "peers") {
					t.Errorf("%s, byte %d: the remedy is not a queue's: %v", name, at, err)
				}
				continue
			}
			// One that counts fewer is refused as older than its cursor.
			if held := len(bodiesOf(t, q, shop)); q.count == 3 && held != 3 {
				t.Errorf("%s, byte %d: it counts 3 events, and holds %d", name, at, held)
			}
			q.close()
		}
	}
}

// BenchmarkQueue fills a queue in synced blocks of 1,000 events, and then drains it.
func BenchmarkQueue(b *testing.B) {
	const blocks = 200
	entries := make([]client.Entry, 1000)
	for i := range entries {
		entries[i].Account = ledger.Address{byte(i), byte(i >> 8), 1}
	}
	for b.Loop() {
		q, err := openQueue(b.TempDir(), nil)
		mustDo(b, err)
		for range blocks {
			mustDo(b, q.push(entries), q.sync())
		}
		for number := range q.count {
			account := entries[number%1000].Account
			_, err := q.peek(account, number)
			if err := errors.Join(err, q.remove(account, number)); err != nil {
				b.Fatal(err)
			}
		}
		q.close()
	}
	b.ReportMetric(float64(b.N*blocks*len(entries))/b.Elapsed().Seconds(), "events/s")
}
