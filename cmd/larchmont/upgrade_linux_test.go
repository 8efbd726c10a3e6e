package main

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/cli"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAPartThatDiesAfterAnUpgradeComesBackOnTheOldProgram(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	self, err := os.Executable()
	t.Chdir(t.TempDir())
	must(err, exec.CommandContext(t.Context(), "cp", self, "larchmont").Run())
	for _, line := range []string{
		"network init --account " + ledger.Address{7}.String() + "=1",
		"node init --home h --network network.json --api.listen 127.0.0.1:0 --consensus.admin-listen= " +
			"--engine.p2p.listen 127.0.0.1:0 --consensus.p2p.listen 127.0.0.1:0",
	} {
		if cli.Run(t.Context(), strings.Fields(line), t.Output(), t.Output()) != 0 {
			t.Fatal(line)
		}
	}
	node := exec.CommandContext(t.Context(), "./larchmont", "node", "--home", "h")
	node.Env = []string{asProgram + "=1"}
	log, err := node.StderrPipe()
	must(err, node.Start())
	defer func() { _ = errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()) }()
	spawned := regexp.MustCompile(`msg=started .*child=engine pid=(\d+)`)
	for lines, pid, starts, killed := bufio.NewScanner(log), 0, 0, false; starts < 2; {
		if !lines.Scan() || strings.Contains(lines.Text(), "the new program") {
			t.Fatalf("the log ends with %q", lines.Text())
		}
		t.Log(lines.Text())
		if match := spawned.FindStringSubmatch(lines.Text()); match != nil {
			pid, _ = strconv.Atoi(match[1])
		}
		if starts += strings.Count(lines.Text(), "engine started"); starts == 1 && pid > 0 && !killed {
			must(os.WriteFile("new", []byte("#!/bin/sh\necho the new program\n"), 0o700), os.Rename("new", "larchmont"))
			must(syscall.Kill(pid, syscall.SIGKILL))
			killed = true
		}
	}
}

func TestTheUnitsRunTheProgramThatThePackageKeptUntilTheTargetRestarts(t *testing.T) {
	const kept = "/var/cache/larchmont/running"
	const bound = "\nBindReadOnlyPaths=-" + kept + ":/usr/bin/larchmont\n"
	for path, want := range map[string]string{
		".goreleaser.yaml":      "preinstall: deploy/debian/preinst",
		"deploy/debian/preinst": "\nkept=" + kept + "\n",
		"deploy/systemd/larchmont@engine.service.d/engine.conf":       bound,
		"deploy/systemd/larchmont@consensus.service.d/consensus.conf": bound,
		"deploy/systemd/larchmont.target":                             "\nWants=larchmont-upgrade.service ",
		"deploy/systemd/larchmont-upgrade.service":                    "\nExecStart=/bin/rm " + kept + "\n",
	} {
		if text, err := os.ReadFile("../../" + path); !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", path, want, err)
		}
	}
}
