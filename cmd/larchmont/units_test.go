package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// This reads only the settings. journal/bugs/systemd-*.md says what each did under systemd itself.
func TestTheUnitsAllowForTheRunbooksRemedies(t *testing.T) {
	const home, engine = "/var/lib/larchmont/node", "larchmont@engine.service.d/engine.conf"
	helpers := []string{"larchmont-peer-keys.service", "larchmont-pin-keys.service"}
	for _, c := range []struct {
		unit, setting string
		want          []string
	}{
		{engine, "Wants", helpers},
		{engine, "After", helpers},
		{"larchmont-peer-keys.service", "ExecStart", []string{"address", home}},
		{"larchmont-pin-keys.service", "ExecStart", []string{"--make-private", home, "/run/larchmont-pin/node/keys"}},
		{engine, "ReadWritePaths", []string{"-" + home + "/engine", "-" + home + "/mempool", "-" + home + "/spare-blocks", "-" + home + "/run"}},
		{"larchmont@consensus.service.d/consensus.conf", "ReadWritePaths", []string{"-" + home + "/consensus"}},
		{"larchmont@signer.service.d/signer.conf", "Conflicts", []string{"larchmont@consensus.service", "larchmont@engine.service"}},
	} {
		text, err := os.ReadFile("../../deploy/systemd/" + c.unit)
		var words []string
		for line := range strings.Lines(string(text)) {
			if value, found := strings.CutPrefix(line, c.setting+"="); found {
				words = append(words, strings.Fields(value)...)
			}
		}
		for _, want := range c.want {
			if !slices.Contains(words, want) {
				t.Errorf("%s lacks %s in %s (%v)", c.unit, want, c.setting, err)
			}
		}
	}
}

// A target waits for each unit that it wants, unless that has no default dependencies. All of ours wait for the clock, with no limit.
func TestTheBootWaitsForNoUnit(t *testing.T) {
	enabled := 0
	err := filepath.WalkDir("../../deploy/systemd", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		if strings.Contains(string(text), "\nWantedBy=") {
			if enabled++; !strings.Contains(string(text), "\nDefaultDependencies=no\n") {
				t.Errorf("the boot would wait for %s", path)
			}
		}
		return err
	})
	if err != nil || enabled == 0 {
		t.Errorf("%d units can be enabled (%v)", enabled, err)
	}
}

// The mount that hides it goes when the folder is removed, and only keys/ is held against that.
func TestKnownIssueTheEngineCanWriteAHiddenFolderThatIsMadeAnew(t *testing.T) {
	text, err := os.ReadFile("../../deploy/systemd/larchmont-pin-keys.service")
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	if !strings.Contains(string(text), "/run/larchmont-pin/node/signing\n") {
		symptom = errors.New("signing/ can be removed while the engine runs")
	}
	knownissue.Shows(t, symptom)
}
