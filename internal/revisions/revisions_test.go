package revisions

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// revision names the last of the keys that sign it as its only signer.
func revision(sequence uint64, threshold ledger.Work, keys ...byte) *network.Revision {
	return networktest.SignedBy(&network.File{
		Sequence: sequence, Signers: networktest.Signers(1, keys[len(keys)-1]), Handoff: &network.Handoff{Threshold: threshold},
	}, keys...).Revision()
}

func open(t *testing.T, dir home.Home, installed *network.Revision, kept ...*network.Revision) *Store {
	t.Helper()
	s, err := Open(dir)
	if err == nil {
		err = s.SetInstalled(installed)
	}
	for _, r := range kept {
		err = errors.Join(err, s.Keep(r))
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestANewerFileIsKeptThroughARestartAndAnnouncedButNotInstalled(t *testing.T) {
	dir, first, newer := home.Home(t.TempDir()), revision(2, 200, 0), revision(3, 300, 0)
	s := open(t, dir, first, revision(1, 100, 0))
	if err := s.Keep(revision(9, 900, 1)); !errors.Is(err, network.ErrUnsigned) || s.Report("h").Advice != "" {
		t.Fatalf("a forged file gave %v, and the report is %+v", err, s.Report("h"))
	}
	open(t, dir, first, newer)
	s = open(t, dir, first)
	report := s.Report("h")
	if report.Installed != first.Name() || !strings.Contains(report.Advice, "`larchmont network install "+newer.Name()+" --home h`") {
		t.Errorf("%+v", report)
	}
	if plans := s.Plans(); !slices.Equal(plans, []network.Plan{{Threshold: 100}, {Threshold: 200}, {Threshold: 300}}) {
		t.Error(plans)
	}
	if report := open(t, dir, newer).Report("h"); report.Advice != "" || report.Sequence != 3 {
		t.Errorf("%+v", report)
	}
}

func TestTwoFilesWithOneNumberAreReportedAndNeitherIsRecommended(t *testing.T) {
	a, b, later := revision(2, 200, 0), revision(2, 201, 0), revision(3, 300, 0)
	for _, installed := range []*network.Revision{revision(1, 100, 0), a} {
		s := open(t, home.Home(t.TempDir()), installed, a, b)
		if report := s.Report("h"); len(report.Twins) != 2 || report.Newer != "" || strings.Contains(report.Advice, "network install") {
			t.Errorf("%+v", report)
		}
		if err := s.Keep(later); err != nil || s.Report("h").Twins != nil || s.Report("h").Newer != later.Name() {
			t.Errorf("%v, %+v", err, s.Report("h"))
		}
	}
}

func TestFilesFromStolenKeysCountForNothingOnceTheKeysAreReplaced(t *testing.T) {
	dir, rescue := home.Home(t.TempDir()), revision(2, 200, 0, 1)
	s := open(t, dir, revision(1, 100, 0), revision(1<<63, 666, 0, 7))
	if err := s.Keep(revision(1<<63+1, 667, 7)); !errors.Is(err, network.ErrUnsigned) {
		t.Fatalf("keys that were only heard of were believed: %v", err)
	}
	if err := errors.Join(s.CheckInstall(rescue), s.SetInstalled(rescue)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Store{s, open(t, dir, rescue)} {
		if s.Report("h").Advice != "" || s.Highest() != 2 || len(s.Plans()) != 2 || s.Keep(revision(3, 668, 0)) == nil {
			t.Errorf("%+v, with plans %v", s.Report("h"), s.Plans())
		}
	}
}

func TestADamagedFileIsForgottenSoThatItIsFetchedAgain(t *testing.T) {
	dir, first, newer := home.Home(t.TempDir()), revision(1, 100, 0), revision(2, 200, 0)
	open(t, dir, first, newer)
	if err := os.WriteFile(path(dir, newer.Name()), revision(2, 201, 0).Encode(), 0o600); err != nil {
		t.Fatal(err)
	}
	if open(t, dir, first).Has(newer.Name()) {
		t.Error("it is still kept")
	}
}

func TestAReplacedSignersFileStaysVoidOnceItsNumberIsPassed(t *testing.T) {
	dir, later := home.Home(t.TempDir()), revision(4, 400, 1)
	s := open(t, dir, revision(1, 100, 0), revision(3, 666, 0))
	if err := errors.Join(s.SetInstalled(revision(2, 200, 0, 1)), s.SetInstalled(later)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Store{s, open(t, dir, later)} {
		if plans := s.Plans(); !slices.Equal(plans, []network.Plan{{Threshold: 100}, {Threshold: 200}, {Threshold: 400}}) {
			t.Error(plans)
		}
	}
}
