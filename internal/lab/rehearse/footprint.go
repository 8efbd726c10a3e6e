package rehearse

import (
	"context"
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	footprintsFile    = "footprints.csv"
	footprintInterval = 30 * time.Second
)

// showFootprints writes down each process's memory, disk and bytes written as the run goes. They are in a
// file of their own, so that growth in a run of hours can be seen long before there is a record.
func (r *run) showFootprints(ctx context.Context) {
	if r.manyHosts() {
		return // Hundreds of hosts' files would be too much to collect.
	}
	if err := r.writeFootprints(ctx); err != nil {
		r.problem("%s could not be written: %v", footprintsFile, err)
	}
}

func (r *run) writeFootprints(ctx context.Context) error {
	file, err := os.Create(filepath.Join(r.OutDir, footprintsFile))
	if err != nil {
		return err
	}
	rows := [][]string{{"seconds", "node", "part", "rss_mb", "disk_mb", "written_mb"}}
	megabytes := func(bytes int64) string { return strconv.FormatInt(bytes/1e6, 10) }
	for began := time.Now(); err == nil && await.Sleep(ctx, footprintInterval); rows = nil {
		seconds := strconv.Itoa(int(time.Since(began).Seconds()))
		for _, n := range r.nodes {
			add := func(part home.Part, p *process) {
				_, rss := p.usage()
				rows = append(rows, []string{
					seconds, strconv.Itoa(n.Index), string(part),
					megabytes(rss), megabytes(treeBytes(n.home.DataDir(part))), megabytes(p.written()),
				})
			}
			add(home.EnginePart, n.engine)
			add(home.ConsensusPart, n.consensus)
		}
		err = csv.NewWriter(file).WriteAll(rows)
	}
	return errors.Join(err, file.Close())
}
