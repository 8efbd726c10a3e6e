package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// report has the keys of the lab's report.json that the table needs, and a few that only CometBFT's has.
type report struct {
	Verdict string  `json:"verdict"`
	Levels  []level `json:"levels"`
	Audit   audit   `json:"audit"`
}

type level struct {
	Wait struct {
		P50 float64 `json:"p50"`
		P99 float64 `json:"p99"`
		Max float64 `json:"max"`
	} `json:"wait_ms"`
	Cost struct {
		Cores float64 `json:"cores_p50"`
		MB    float64 `json:"rss_mb_p50"`
	} `json:"node_cost"`
	BlockMs      float64 `json:"block_ms"`
	HarnessCores float64 `json:"harness_cores"`
}

// side is one chain's runs of one case. Each figure has a value for each run that left a report.
type side struct {
	p50, p99, cores, mb, busy []float64
	failed                    int
}

func readSide(dir string) (s side) {
	runs, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, run := range runs {
		var r report
		text, _ := os.ReadFile(filepath.Join(run, "report.json"))
		if json.Unmarshal(text, &r) != nil || r.Verdict != "pass" {
			s.failed++
		}
		if len(r.Levels) == 0 {
			continue
		}
		l := r.Levels[len(r.Levels)-1]
		s.p50, s.p99 = append(s.p50, l.Wait.P50/1000), append(s.p99, l.Wait.P99/1000)
		s.cores, s.mb = append(s.cores, l.Cost.Cores), append(s.mb, l.Cost.MB)
		text, _ = os.ReadFile(filepath.Join(run, "busy.txt"))
		for _, field := range strings.Fields(string(text)) {
			percent, _ := strconv.ParseFloat(field, 64)
			s.busy = append(s.busy, percent)
		}
	}
	return s
}

func printTable(dir string) error {
	cases, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	fmt.Println("| Case | Chain | p50, s | p99, s | Cores | MB | Busy | Larchmont / CometBFT: p50, p99, cores |")
	fmt.Println("|---|---|---|---|---|---|---|---|")
	for _, c := range cases {
		ours := readSide(filepath.Join(dir, c.Name(), "larchmont"))
		ours.print(c.Name(), "Larchmont", "")
		tunings, _ := filepath.Glob(filepath.Join(dir, c.Name(), "cometbft-*"))
		for _, tuning := range tunings {
			theirs := readSide(tuning)
			var ratios string
			if len(ours.p50) > 0 && len(theirs.p50) > 0 && ours.failed+theirs.failed == 0 {
				ratios = fmt.Sprintf("%.2f, %.2f, %.2f",
					mean(ours.p50)/mean(theirs.p50), mean(ours.p99)/mean(theirs.p99), mean(ours.cores)/mean(theirs.cores))
			}
			theirs.print(c.Name(), "CometBFT "+strings.TrimPrefix(filepath.Base(tuning), "cometbft-"), ratios)
		}
	}
	return nil
}

func (s side) print(caseName, chain, ratios string) {
	if s.failed > 0 {
		chain += fmt.Sprintf(", **%d failed**", s.failed)
	}
	if len(s.p50) > 0 {
		fmt.Printf("| %s | %s | %s | %s | %.3f | %.0f | %.0f%% | %s |\n",
			caseName, chain, list(s.p50), list(s.p99), mean(s.cores), mean(s.mb), quantile(s.busy, 0.5), ratios)
	} else if s.failed > 0 {
		fmt.Printf("| %s | %s | | | | | | |\n", caseName, chain)
	}
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

func list(values []float64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprintf("%.2f", values), "[]"), " ", ", ")
}
