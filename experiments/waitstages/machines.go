package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
)

// A machine has the rows that sample.py wrote beside one host's record.
type machine []map[string]float64

// readMachines returns the samples of each host that has some.
func readMachines(dirs []string) (map[int]machine, error) {
	machines := map[int]machine{}
	for _, dir := range dirs {
		records, _ := filepath.Glob(filepath.Join(dir, "record-*.json.zst"))
		text, err := os.ReadFile(filepath.Join(dir, "machine.csv"))
		if len(records) != 1 || os.IsNotExist(err) {
			continue
		}
		rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
		var host int
		if _, err := fmt.Sscanf(filepath.Base(records[0]), "record-%d", &host); err != nil {
			return nil, err
		}
		for _, row := range rows[1:] {
			sample := map[string]float64{}
			for i, name := range rows[0] {
				if sample[name], err = strconv.ParseFloat(row[i], 64); err != nil {
					return nil, fmt.Errorf("%s: %w", dir, err)
				}
			}
			machines[host] = append(machines[host], sample)
		}
	}
	return machines, nil
}

// usageNames are in hundredths of a machine's processor time, but for the last three: hundredths of the time in which
// some task waited for a processor, or for the disk, and Mbit/s.
var usageNames = []string{"engine", "consensus", "their kernel", "lab", "links", "stolen", "disk", "idle", "queued", "on disk", "sent"}

// usage is what the machine spent between two times, by [usageNames].
func (m machine) usage(fromMs, untilMs int64) map[string]float64 {
	at := func(ms int64) map[string]float64 {
		return m[min(len(m)-1, sort.Search(len(m), func(i int) bool { return m[i]["at_ms"] >= float64(ms) }))]
	}
	first, last := at(fromMs), at(untilMs)
	gain := func(names ...string) (sum float64) {
		for _, name := range names {
			sum += last[name] - first[name]
		}
		return sum
	}
	percent, spanMs := gain("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")/100, gain("at_ms")
	return map[string]float64{
		"engine": gain("engine_user") / percent, "consensus": gain("consensus_user") / percent,
		"their kernel": gain("engine_system", "consensus_system") / percent,
		"lab":          gain("rehearse_user", "rehearse_system") / percent,
		// Little else runs on such a machine but what carries its packets.
		"links":  gain("other_user", "other_system") / percent,
		"stolen": gain("steal") / percent, "disk": gain("iowait") / percent, "idle": gain("idle") / percent,
		"queued": 100 * gain("cpu_stall") / spanMs, "on disk": 100 * gain("io_stall") / spanMs,
		"sent": 8 * gain("sent_bytes") / spanMs / 1000,
	}
}
