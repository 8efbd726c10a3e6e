package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

const (
	barWidth = 30
	// A terminal's line is drawn again and again. A log gets a new line each time, so seldom.
	barDrawEvery, barLogEvery = 200 * time.Millisecond, 5 * time.Second
)

// stageBar shows how far each stage of a long job has come. A quick job shows nothing.
type stageBar struct {
	out             io.Writer
	terminal, drawn bool
	stage           string
	began, drawnAt  time.Time
}

func newStageBar(out io.Writer) *stageBar {
	return &stageBar{out: out, terminal: isTerminal(out), drawnAt: time.Now()}
}

func isTerminal(out io.Writer) bool {
	file, isFile := out.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// show takes a total of zero for one that is not known.
func (b *stageBar) show(stage string, done, total uint64, unit string) {
	if stage != b.stage {
		b.stage, b.began = stage, time.Now()
	}
	every, format := barLogEvery, "%s\n"
	if b.terminal {
		every, format = barDrawEvery, "\r%s\x1b[K"
	}
	if time.Since(b.drawnAt) < every {
		return
	}
	line := fmt.Sprintf("%s: %d %s", stage, done, unit)
	if done > 0 && done <= total {
		share := float64(done) / float64(total)
		left := time.Duration(float64(time.Since(b.began)) * (1/share - 1)).Round(time.Second)
		line = fmt.Sprintf("%s [%-*s] %3.0f%% of %d %s, %v left", stage, barWidth, strings.Repeat("#", int(share*barWidth)), 100*share, total, unit, left)
	}
	fmt.Fprintf(b.out, format, line)
	b.drawn, b.drawnAt = true, time.Now()
}

func (b *stageBar) clear() {
	if b.terminal && b.drawn {
		fmt.Fprint(b.out, "\r\x1b[K")
	}
}
