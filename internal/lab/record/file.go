package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const filePattern = "record-*.json.zst"

func recordPath(dir string, host int) string {
	return filepath.Join(dir, fmt.Sprintf("record-%d.json.zst", host))
}

// Write stores one host's record in dir, beside its spool.
func Write(dir string, r *Record) error {
	if len(r.Hosts) != 1 {
		return fmt.Errorf("a record file is for one host, not %d", len(r.Hosts))
	}
	f, err := os.Create(recordPath(dir, r.Hosts[0].Index))
	if err != nil {
		return err
	}
	// Nodes repeat each other's hashes far apart, beyond the reach of gzip's window. Few hosts
	// have clients, and their records are too large for the best level.
	level := zstd.SpeedBestCompression
	if len(r.Reads) > 0 {
		level = zstd.SpeedDefault
	}
	z, err := zstd.NewWriter(f, zstd.WithEncoderLevel(level))
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return errors.Join(json.NewEncoder(z).Encode(r), z.Close(), f.Close())
}

// Load reads and merges every record in or below the directories.
func Load(dirs ...string) (*Record, error) {
	var parts []*Record
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if match, _ := filepath.Match(filePattern, d.Name()); !match {
				return nil
			}
			part, err := read(path)
			if err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
			parts = append(parts, part)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return Merge(parts...)
}

func read(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	z, err := zstd.NewReader(f)
	if err != nil {
		return nil, err
	}
	defer z.Close()
	r, in := new(Record), json.NewDecoder(z)
	if err := in.Decode(r); err != nil {
		return nil, err
	}
	if in.More() || len(r.Hosts) != 1 {
		return nil, errors.New("another release's lab wrote it; check it with that one")
	}
	spool := spoolPath(filepath.Dir(path), r.Hosts[0].Index)
	for i := range r.Spooled {
		r.Spooled[i].path = spool
	}
	for i := range r.Blocks {
		if b := &r.Blocks[i]; b.Spooled.Count > 0 {
			b.Spooled.path = spool
		}
	}
	return r, nil
}

// Merge joins the records of one run's hosts. The result shares memory with them.
func Merge(parts ...*Record) (*Record, error) {
	i := slices.IndexFunc(parts, func(p *Record) bool { return p.Setup != nil })
	if i < 0 {
		return nil, fmt.Errorf("host 0's record is not among the %d found: name the directory that it wrote", len(parts))
	}
	all := &Record{RunID: parts[i].RunID, Setup: parts[i].Setup, Eras: parts[i].Eras}
	hosts := map[int]bool{}
	for _, p := range parts {
		if p.RunID != all.RunID {
			return nil, fmt.Errorf("records of two runs, %s and %s: check one run at a time", all.RunID, p.RunID)
		}
		for _, h := range p.Hosts {
			if hosts[h.Index] {
				return nil, fmt.Errorf("two records of host %d: name each directory once", h.Index)
			}
			hosts[h.Index] = true
		}
		all.Hosts = append(all.Hosts, p.Hosts...)
		all.Nodes = append(all.Nodes, p.Nodes...)
		all.Blocks = append(all.Blocks, p.Blocks...)
		all.Transfers = append(all.Transfers, p.Transfers...)
		all.Spooled = append(all.Spooled, p.Spooled...)
		all.Reads = append(all.Reads, p.Reads...)
		all.Loads = mergeByIndex(all.Loads, p.Loads, mergeTraffic)
		all.Faults = mergeByIndex(all.Faults, p.Faults, mergeFault)
	}
	slices.SortFunc(all.Hosts, func(a, b Host) int { return a.Index - b.Index })
	slices.SortFunc(all.Nodes, func(a, b Node) int { return a.Index - b.Index })
	slices.SortStableFunc(all.Reads, func(a, b BalanceRead) int { return cmp.Compare(a.AtMs, b.AtMs) })
	all.Blocks = distinctBlocks(all.Blocks)
	return all, nil
}

func mergeByIndex[T any](into, from []T, merge func(a, b T) T) []T {
	for i, v := range from {
		if i < len(into) {
			into[i] = merge(into[i], v)
		} else {
			into = append(into, v)
		}
	}
	return into
}

func mergeTraffic(a, b Traffic) Traffic {
	if a.spansMs == nil && a.FromMs != 0 {
		a.spansMs = []int64{a.SpanMs()}
	}
	if b.FromMs != 0 { // Not every host has merchants.
		a.spansMs = append(a.spansMs, b.SpanMs())
	}
	a.FromMs, a.UntilMs = earliest(a.FromMs, b.FromMs), max(a.UntilMs, b.UntilMs)
	a.Arrivals += b.Arrivals
	a.Late += b.Late
	a.Dropped += b.Dropped
	return a
}

func mergeFault(a, b Fault) Fault {
	a.FromMs, a.UntilMs = earliest(a.FromMs, b.FromMs), max(a.UntilMs, b.UntilMs)
	a.Targets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Targets, b.Targets))))
	a.UndoneMs, a.Mends = earliest(a.UndoneMs, b.UndoneMs), slices.Concat(a.Mends, b.Mends)
	a.Evidence = slices.Concat(a.Evidence, b.Evidence)
	return a
}

// distinctBlocks keeps the fullest copy of each block, with its earliest sighting.
func distinctBlocks(blocks []Block) []Block {
	slices.SortStableFunc(blocks, func(a, b Block) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Hash, b.Hash))
	})
	var kept []Block
	for _, b := range blocks {
		last := len(kept) - 1
		if last < 0 || kept[last].Hash != b.Hash {
			kept = append(kept, b)
			continue
		}
		seen := earliest(kept[last].SeenMs, b.SeenMs)
		if kept[last].Partial {
			kept[last] = b
		}
		kept[last].SeenMs = seen
	}
	return kept
}
