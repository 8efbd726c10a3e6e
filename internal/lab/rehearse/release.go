package rehearse

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	system "github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// programs are the paths of one build's larchmont and larchmont-lab.
type programs struct{ node, lab string }

func programsIn(dir string) (*programs, error) {
	dir, err := filepath.Abs(dir)
	node, nodeErr := exec.LookPath(filepath.Join(dir, "larchmont"))
	lab, labErr := exec.LookPath(filepath.Join(dir, "larchmont-lab"))
	if err := errors.Join(err, nodeErr, labErr); err != nil {
		return nil, fmt.Errorf("%s must hold larchmont and larchmont-lab: %w", dir, err)
	}
	return &programs{node, lab}, nil
}

func (r *run) findPrograms(ctx context.Context) (err error) {
	if r.Release != "" {
		if r.release, err = programsIn(r.Release); err != nil {
			return err
		}
	}
	if r.Programs != "" {
		r.own, err = programsIn(r.Programs)
		return err
	}
	if r.own.lab, err = os.Executable(); err != nil {
		return err
	}
	r.own.node, err = FindProgram(ctx, r.DataDir)
	return err
}

// releasedVersion is the newest that the last release knows. A release refuses a genesis that names a later one.
const releasedVersion = ledger.Version3

// initHome has the program write its own node.toml. It is told only what differs from this program's
// defaults, so it keeps its own, and meets no setting that is newer than it.
func (p *programs) initHome(ctx context.Context, dir home.Home, networkFile string, settings home.Settings) error {
	chosen, err := asTable(settings)
	defaults, defaultsErr := asTable(home.DefaultSettings())
	if err := errors.Join(err, defaultsErr); err != nil {
		return err
	}
	arguments := append([]string{"node", "init", "--home", string(dir), "--network", networkFile}, flagsFor("--", chosen, defaults)...)
	if output, err := exec.CommandContext(ctx, p.node, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s node init: %w: %s", p.node, err, output)
	}
	return nil
}

func asTable(settings home.Settings) (table map[string]any, err error) {
	text, err := toml.Marshal(settings)
	if err == nil {
		err = toml.Unmarshal(text, &table)
	}
	return table, err
}

// flagsFor turns the settings that differ from the defaults into flags.
func flagsFor(prefix string, chosen, defaults map[string]any) (flags []string) {
	for key, value := range chosen {
		if reflect.DeepEqual(value, defaults[key]) {
			continue
		}
		switch name := prefix + strings.ReplaceAll(key, "_", "-"); value := value.(type) {
		case map[string]any:
			section, _ := defaults[key].(map[string]any)
			flags = append(flags, flagsFor(name+".", value, section)...)
		case []any:
			for _, item := range value {
				flags = append(flags, fmt.Sprintf("%s=%v", name, item))
			}
		default:
			flags = append(flags, fmt.Sprintf("%s=%v", name, value))
		}
	}
	return flags
}

// buildGenesis runs the program's engine, with no peers, until it has built the genesis state. Only its log tells
// that: it listens from the start.
func (p *programs) buildGenesis(ctx context.Context, dir home.Home) error {
	settings := home.DefaultSettings()
	settings.API.Listen, settings.Engine.P2P.Listen = loopback+":0", "/ip4/"+loopback+"/tcp/0"
	if err := p.initHome(ctx, dir, dir.NetworkFile(), settings); err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	engine, err := system.Start(running, dir.Spec(p.node, home.EnginePart))
	if err != nil {
		return err
	}
	go func() {
		defer stop()
		waitFor(running, 24*time.Hour, func() bool {
			return strings.Contains(logTail(dir.LogFile(home.EnginePart)), "engine started")
		})
	}()
	if _ = engine.Wait(); !engine.ProcessState.Success() {
		return fmt.Errorf("%s engine: %v:\n%s", p.node, engine.ProcessState, logTail(dir.LogFile(home.EnginePart)))
	}
	return ctx.Err()
}
