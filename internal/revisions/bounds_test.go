package revisions

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// padded is a file that passes every check, and is a little longer than the padding.
func padded(sequence uint64, paddingBytes int) *network.Revision {
	return networktest.SignedBy(&network.File{
		Format: network.Format2, Sequence: sequence, Signers: networktest.Signers(1, 0), Ancestors: []string{strings.Repeat("a", paddingBytes)},
	}, 0).Revision()
}

// Earlier releases kept whatever was signed.
func TestAHomeThatHoldsAFileWhichNoNodeCouldRunOrAVastOneOpens(t *testing.T) {
	dir, first, sound := home.Home(t.TempDir()), revision(1, 100, 0), revision(4, 400, 0)
	open(t, dir, first, sound)
	crowded := &network.File{Sequence: 1, Handoff: &network.Handoff{Beacon: networktest.Beacon(0, 65537)}}
	bad := []*network.Revision{networktest.Sign(crowded).Revision(), padded(3, 17<<20)}
	for _, r := range bad {
		if err := os.WriteFile(path(dir, r.Name()), r.Encode(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if s := open(t, dir, first); s.Has(bad[0].Name()) || s.Has(bad[1].Name()) || s.Report("h").Newer != sound.Name() {
		t.Errorf("it keeps %+v", s.Notices(keptMax))
	}
}

func TestAVastFileIsKeptOnlyIfItIsInstalled(t *testing.T) {
	dir, vast := home.Home(t.TempDir()), padded(2, 17<<20)
	if err := open(t, dir, revision(1, 100, 0)).Keep(vast); err == nil {
		t.Error("it was kept")
	}
	open(t, dir, vast)
	if s, err := Open(dir); err != nil || !s.Has(vast.Name()) || s.Report("h").Installed != vast.Name() {
		t.Errorf("the installed file was lost: %v", err)
	}
}

func TestTheKeptFilesHaveABoundOnTheirSum(t *testing.T) {
	s := open(t, home.Home(t.TempDir()), revision(1, 100, 0))
	large := network.Notice{Sequence: 1, Bytes: FileBytesMax}
	for ; s.CheckRoom(&large) == nil; large.Sequence++ {
		s.kept[large.Name()] = entry{Notice: large, current: true}
	}
	if len(s.kept) != AnnouncedMax {
		t.Errorf("it is full with %d files", len(s.kept))
	}
	if err := s.Keep(revision(99, 900, 0)); err != nil {
		t.Errorf("a small file was refused: %v", err)
	}
}

// FuzzAnySignedFileIsKeptOrRefused has a thief sign whatever parses.
func FuzzAnySignedFileIsKeptOrRefused(f *testing.F) {
	genesis := networktest.Beacon(0, 1)
	first := networktest.Sign(&network.File{
		Genesis: network.Genesis{Difficulty: 1, BlockTimeMs: 1}, Handoff: &network.Handoff{Beacon: genesis, Threshold: 100},
	})
	second := first.Next()
	second.Handoff = &network.Handoff{Beacon: genesis, Deserted: true, Replaces: new(first.Handoff.AsRedrawn())}
	f.Add(first.Next().Revision().Encode())
	f.Add(second.Revision().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := network.ParseRevision(data)
		if err != nil {
			return
		}
		parsed.Handoff().Digest()
		file, _ := parsed.File(first.Genesis) // It may end mining too early, which only the genesis shows.
		if file == nil {
			return
		}
		dir, signed := home.Home(t.TempDir()), networktest.SignedBy(file, 0).Revision()
		if err := open(t, dir, first.Revision()).Keep(signed); errors.Is(err, network.ErrUnsigned) {
			return
		}
		s := open(t, dir, first.Revision())
		_, _ = s.ToFollow(Standing{})
		_, _, _, _ = s.CheckInstall(signed), s.Files(), s.RivalRule(nil, false), s.Report("h")
		if !s.Has(signed.Name()) {
			t.Error("a file that was kept is not read again")
		}
	})
}
