package catchup

import (
	"fmt"
	"log/slog"
	"sync"
	"time"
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
