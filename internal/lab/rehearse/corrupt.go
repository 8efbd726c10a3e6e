package rehearse

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

const corruptBits = 20

// corrupt flips bits in a node's stores, and from then on mends each store whose process asks for that.
func (f *fault) corrupt(n *node) error {
	var dirs []string
	for i, part := range homeParts(f.Part) {
		dir := n.home.DataDir(part)
		dirs = append(dirs, dir)
		n.processes(f.Part)[i].allowMending(func(log []byte) bool { return f.mend(n, dir, log) })
	}
	flipped, err := flipBits(f.plan.Random("corrupt", f.index*len(f.plan.Nodes)+n.Index), corruptBits, dirs)
	f.bit(n.Index, "bits flipped", flipped)
	return err
}

// mend does as the runbook says, if the log of a process that has stopped asks for it: it deletes the
// store that the log names. It reports false if the process stopped for any other reason.
func (f *fault) mend(n *node, dir string, log []byte) bool {
	if !bytes.Contains(log, []byte(disk.ErrCorrupt.Error()+": delete "+dir+" ")) {
		return false
	}
	stopped := time.Now()
	defer func() { f.noteMend(n, stopped) }()
	n.holdDisk()
	defer n.releaseDisk()
	if err := os.RemoveAll(dir); err != nil {
		f.problem("node %d could not be mended: %v", n.Index, err)
	}
	f.bit(n.Index, "stores deleted at the node's request", 1)
	return true
}

func (f *fault) noteMend(n *node, stopped time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	mends := &f.record.Faults[f.index].Mends
	*mends = append(*mends, record.Mend{
		Node: n.Index, FromMs: stopped.UnixMilli(), UntilMs: time.Now().Add(restartAfter).UnixMilli(),
	})
}

// flipBits gives each bit of every file under dirs the same chance. A folder need not exist.
func flipBits(random *rand.Rand, count int64, dirs []string) (flipped int64, _ error) {
	var paths []string
	var sizes []int64
	var total int64
	for _, dir := range dirs {
		err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				paths, sizes, total = append(paths, path), append(sizes, info.Size()), total+info.Size()
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	for ; flipped < count && total > 0; flipped++ {
		file, offset := 0, random.Int64N(total)
		for ; offset >= sizes[file]; file++ {
			offset -= sizes[file]
		}
		if err := flipBit(paths[file], offset, random.IntN(8)); err != nil {
			return flipped, err
		}
	}
	return flipped, nil
}

// flipBit replaces the file with a changed copy, because other nodes and backups share it by hard links.
func flipBit(path string, offset int64, bit int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[offset] ^= 1 << bit
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// allowMending lets the process stop from now on, if mend finds the reason in its log and deals with it.
func (p *process) allowMending(mend func(log []byte) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mend = mend
}

func (p *process) isDamaged() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.mend != nil
}

// explainDeath follows a life that ended unasked. Unless its end was expected or can be mended, that is a problem.
func (p *process) explainDeath(ended *life, how string, expected bool, mend func(log []byte) bool) {
	log, _ := os.ReadFile(p.logPath) // A log that cannot be read asks for nothing.
	mended := mend != nil && mend(log[min(ended.logFrom, int64(len(log))):])
	if !mended && !expected {
		p.onProblem("%s died unasked (%s); see %s", p.name, how, p.logPath)
	}
}
