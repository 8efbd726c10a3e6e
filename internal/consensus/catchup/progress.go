package catchup

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

const (
	// worthTelling keeps the fetching of a few blocks out of the log.
	worthTelling = 8
	tellEvery    = 5 * time.Second
)

// progress is how far the present pursuit has come. Its end is only a peer's claim, so it tells
// nobody of the pursuit until something has been verified.
type progress struct {
	mu           sync.Mutex // Guards the fields below.
	what         string     // Empty while nothing is pursued.
	from, at, to uint64
	began, told  time.Time
	aheadUntil   time.Time // See [progress.headStart].
}

func (p *progress) begin(what string, from, to uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.what, p.from, p.at, p.to, p.began = what, from, from, to, time.Now()
	p.told = time.Time{}
}

func (p *progress) advance(log *slog.Logger, at uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ended := at == p.to
	p.at, p.to = max(at, p.from), max(p.to, at)
	if at > p.from+worthTelling && (ended || time.Since(p.told) > tellEvery) {
		p.told = time.Now()
		log.Info("catching up", "progress", p.describe())
	}
}

// gain notes that ranges have raised the top block. Each height earns half a turn, and a slot can be saved up.
func (p *progress) gain(heights uint64, slot time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	earned := time.Duration(heights) * slot / beacon.TurnsPerSlot / 2
	p.aheadUntil = time.Now().Add(min(max(time.Until(p.aheadUntil), 0)+earned, slot))
}

// headStart is how long a fetch by hash should wait, since it would bring from above what ranges are bringing from below.
// Only verified blocks earn it, so a peer can hold such a fetch up only by serving the chain twice as fast as that can grow.
func (p *progress) headStart() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at >= p.to {
		return 0
	}
	return time.Until(p.aheadUntil)
}

func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.what, p.to = "", 0
}

// goal returns where the pursuit ends, or zero while it has brought nothing.
func (p *progress) goal() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at == p.from {
		return 0
	}
	return p.to
}

func (p *progress) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.describe()
}

func (p *progress) describe() string {
	if p.what == "" || p.at == p.from {
		return ""
	}
	text := fmt.Sprintf("fetched %d of %d %s", p.at-p.from, p.to-p.from, p.what)
	if p.at < p.to {
		left := time.Since(p.began).Seconds() * float64(p.to-p.at) / float64(p.at-p.from)
		text += fmt.Sprintf(", about %.0f s left", left)
	}
	return text
}
