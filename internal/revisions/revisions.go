// Package revisions keeps the signed network files that a node has met, and remembers which one is installed.
//
// The installed file names the keys that the node holds. Every other file is checked against those, and never
// against keys that it merely names itself. Keeping a file changes no setting. The operator installs one, or the engine
// does if it only moves the day (follow.go).
//
//	networks/installed.json    the file that the engine last took
//	networks/deserted.json     since when the installed file has said that the validators have left
//	networks/followed.json     which file the engine last installed by itself
//	networks/7-3fa1….json      each signed file, under its name
//	networks/….json.disowned   a file from signers who had been replaced, which nothing reads
//
// The engine writes here. Of the operator's commands only `network install` does, under the home's lock for installers.
package revisions

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// These three stop whoever has stolen enough keys from filling the memory or the disk. An installed file is kept regardless.
	keptMax = 256
	// FileBytesMax has room for a full set of validators and over 100,000 refunds. A larger file is installed from its publisher's copy.
	FileBytesMax = 16 << 20
	// keptBytesMax is reached by no fewer than AnnouncedMax files, from which on [Store.RivalRule] allows for one that is crowded out.
	keptBytesMax = AnnouncedMax * FileBytesMax

	// SignaturesBytesMax is what the most signatures add to a revision's JSON.
	SignaturesBytesMax = network.SignaturesMax * 256
	installedName      = "installed"
	// AnnouncedMax is how many of its newest files a node lists for its peers.
	AnnouncedMax = 16
)

var namePattern = regexp.MustCompile(`^[0-9]{1,20}-[0-9a-f]{24}$`)

// IsName reports whether text has the form of a revision's name.
func IsName(text string) bool { return namePattern.MatchString(text) }

// InstallCommand is what an operator types to install a kept file.
func InstallCommand(name string, dir home.Home) string {
	return fmt.Sprintf("larchmont network install %s --home %s", name, dir)
}

// entry is what is remembered of a revision. The rest stays on disk, since it lists every first validator.
type entry struct {
	network.Notice

	digest       wire.Hash
	butThreshold wire.Hash
	signers      network.Signers
	genesis      wire.Hash
	replaces     network.Replaced
	deserted     bool
	plan         network.Plan
	earlierPlans []network.Plan
	// current says that the keys which are held now have signed it. A file from keys that have since been
	// replaced, perhaps because they were stolen, is no longer news to anyone.
	current bool
}

// Store is the revisions in one home. It is safe for concurrent use.
type Store struct {
	dir home.Home

	mu        sync.Mutex // Guards the fields below, and the folder.
	installed *network.Revision
	kept      map[string]entry // By name.
	// unread is the newest revision that is known to be signed, but that no peer has supplied in a readable form.
	unread  *network.Notice
	changed chan struct{}
}

// Open reads a home's revisions. It passes over a kept file that is damaged, since peers will offer it again, and one that
// [Store.Keep] would refuse now, since earlier releases kept whatever was signed.
func Open(dir home.Home) (*Store, error) {
	s := &Store{dir: dir, kept: map[string]entry{}, changed: make(chan struct{})}
	var err error
	if s.installed, err = ReadInstalled(dir); errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; if it is damaged, check network.json against its publisher's, and then delete it", err)
	}
	files, err := os.ReadDir(dir.NetworksDir())
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), ".json")
		if !IsName(name) || name != s.installed.Name() && isVast(file) {
			continue
		}
		if revision, err := Read(dir, name); err == nil {
			s.remember(revision)
		}
	}
	return s, err
}

func isVast(file fs.DirEntry) bool {
	info, err := file.Info()
	return err == nil && info.Size() > FileBytesMax+SignaturesBytesMax
}

func path(dir home.Home, name string) string { return filepath.Join(dir.NetworksDir(), name+".json") }

// Supersede prepares the files of a home that is not in use, and follows old, for joining those of one that follows newer.
// It forgets which was installed. Of those that were yet to be, it drops any that newer's signers have not signed, since
// its own signers may have been replaced before its number came.
func Supersede(dir home.Home, old, newer *network.Revision) error {
	err := os.RemoveAll(path(dir, installedName))
	files, _ := os.ReadDir(dir.NetworksDir()) // There may be no such folder.
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), ".json")
		if !IsName(name) || name == old.Name() || isVast(file) {
			continue
		}
		if kept, unread := Read(dir, name); unread == nil && kept.Notice().Sequence >= old.Notice().Sequence &&
			newer.Signers().Verify(newer.ChainID(), kept.Notice()) != nil {
			err = errors.Join(err, os.Remove(path(dir, name)))
		}
	}
	return err
}

// Read returns the kept revision of that name.
func Read(dir home.Home, name string) (*network.Revision, error) {
	data, err := os.ReadFile(path(dir, name))
	if err != nil {
		return nil, fmt.Errorf("the node does not have network file %s: %w", name, err)
	}
	revision, err := network.ParseRevision(data)
	if err == nil && name != installedName && name != revision.Name() {
		err = fmt.Errorf("it holds file %s", revision.Name())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path(dir, name), err)
	}
	return revision, nil
}

// ReadInstalled returns the revision that the engine last took.
func ReadInstalled(dir home.Home) (*network.Revision, error) { return Read(dir, installedName) }

// InstalledAt returns when the engine took that revision, or zero. It is far cheaper than reading it.
func InstalledAt(dir home.Home) time.Time {
	if info, err := os.Stat(path(dir, installedName)); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// ReadPart returns up to limit bytes of a kept revision's encoding, from an offset on.
func (s *Store) ReadPart(name string, offset int64, limit int) ([]byte, error) {
	if !s.Has(name) {
		return nil, fs.ErrNotExist
	}
	file, err := os.Open(path(s.dir, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, int64(limit)))
}

// Has reports whether the revision of that name is kept.
func (s *Store) Has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, kept := s.kept[name]
	return kept
}

// Installed returns nil if the engine has never started in this home.
func (s *Store) Installed() *network.Revision {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.installed
}

// CheckInstall reports whether a revision's signatures and number let the node install it, and whether it keeps the
// handoff and its beacon genesis, or replaces that in due time. A running node, a starting one and the commands all ask here.
func (s *Store) CheckInstall(revision *network.Revision) error {
	installed := s.Installed()
	if installed == nil {
		return revision.CheckFirst()
	}
	if err := revision.CheckReplaces(installed); err != nil {
		return err
	}
	return s.checkSucceeds(installed, revision)
}

// SetInstalled records that the engine runs a revision, which has passed [Store.CheckInstall].
// Its keys are held from now on, even if the record cannot be written.
func (s *Store) SetInstalled(revision *network.Revision) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	leftErr := s.setAsideDisowned() // A crash, or an older release, may have left some.
	if _, kept := s.kept[revision.Name()]; kept && s.installed.Name() == revision.Name() {
		return errors.Join(leftErr, s.noteDesertion()) // An older release may have installed it.
	}
	defer s.signal()
	s.installed, s.unread = revision, nil
	for name, e := range s.kept {
		e.current = s.verify(&e.Notice) == nil
		s.kept[name] = e
	}
	s.remember(revision)
	data := revision.Encode()
	return errors.Join(
		home.WriteFile(path(s.dir, revision.Name()), data, 0o644), home.WriteFile(path(s.dir, installedName), data, 0o644),
		leftErr, s.setAsideDisowned(), s.noteDesertion())
}

// disowns reports whether a revision was signed for a number at which its signers had been replaced. The caller holds mu.
func (s *Store) disowns(e entry) bool {
	return !e.current && e.Sequence >= s.installed.Notice().Sequence && e.Content != s.installed.Notice().Content
}

// setAsideDisowned renames such revisions, since once the installed number has passed theirs, nothing would tell them
// from the true files of earlier signers. The caller holds mu.
func (s *Store) setAsideDisowned() (err error) {
	for name, e := range s.kept {
		if s.disowns(e) {
			delete(s.kept, name)
			if failed := os.Rename(path(s.dir, name), path(s.dir, name)+".disowned"); !errors.Is(failed, fs.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// Keep saves a revision, if the keys that are held have signed it. The store must have an installed revision.
func (s *Store) Keep(revision *network.Revision) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept[revision.Name()].current {
		return nil
	}
	if err := revision.CheckSigned(s.installed); err != nil {
		return err
	}
	if err := s.checkRoom(revision.Notice()); err != nil {
		return err
	}
	if err := home.WriteFile(path(s.dir, revision.Name()), revision.Encode(), 0o644); err != nil {
		return err
	}
	s.remember(revision)
	s.signal()
	return nil
}

// CheckRoom tells from a notice whether [Store.Keep] has room for its file, so that no other is fetched.
func (s *Store) CheckRoom(notice *network.Notice) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkRoom(notice)
}

func (s *Store) checkRoom(notice *network.Notice) error {
	if notice.Bytes > FileBytesMax {
		return fmt.Errorf("it has %d bytes, and a node keeps at most %d unless it installs the file", notice.Bytes, FileBytesMax)
	}
	entries, bytes := s.standing(), notice.Bytes
	for _, e := range entries {
		bytes += min(e.Bytes, FileBytesMax)
	}
	if len(entries) >= keptMax || bytes > keptBytesMax {
		return fmt.Errorf("%s is full, with %d files", s.dir.NetworksDir(), len(entries))
	}
	return nil
}

// NoteUnread records that a revision could not be fetched, read or kept, if the keys that are held have signed
// its notice. The operator then hears of it even from a program that is too old to read it.
func (s *Store) NoteUnread(notice *network.Notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if (s.unread == nil || s.unread.Sequence < notice.Sequence) && s.verify(notice) == nil {
		s.unread = notice
		s.signal()
	}
}

func (s *Store) verify(notice *network.Notice) error {
	return s.installed.Signers().Verify(s.installed.ChainID(), notice)
}

func (s *Store) remember(revision *network.Revision) {
	s.kept[revision.Name()] = entry{
		Notice: *revision.Notice(), current: s.verify(revision.Notice()) == nil,
		signers: revision.Signers(), genesis: revision.Handoff().BeaconHash(), replaces: revision.Handoff().Replaced(), deserted: isDeserted(revision),
		digest: revision.Handoff().Digest(), butThreshold: revision.HashButThreshold(),
		plan: revision.Handoff().Plan(), earlierPlans: revision.EarlierPlans(),
	}
}

func (s *Store) signal() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// Changed returns a channel that is closed at the next change.
func (s *Store) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// standing lists, oldest first, the revisions that the node stands by: the installed one and those before it,
// and later ones that the keys which it holds have signed. The caller holds mu.
func (s *Store) standing() []entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.kept)), s.disowns)
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), slices.Compare(a.Content[:], b.Content[:]))
	})
	return entries
}

// Notices returns those of the newest revisions, oldest first.
func (s *Store) Notices(limit int) (notices []network.Notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.standing() {
		notices = append(notices, e.Notice)
	}
	return notices[max(len(notices)-limit, 0):]
}

// Highest returns the highest sequence number that is kept, or zero.
func (s *Store) Highest() uint64 {
	if newest := s.Notices(1); len(newest) > 0 {
		return newest[0].Sequence
	}
	return 0
}

// SignersBefore returns the signers of each kept revision with a lower number.
func (s *Store) SignersBefore(sequence uint64) (signers []network.Signers) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.standing() {
		if e.Sequence < sequence {
			signers = append(signers, e.signers)
		}
	}
	return signers
}

// Plans lists each end to mining that a kept revision has or lists, once. It leaves out those for another beacon genesis.
func (s *Store) Plans() []network.Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plansUnder(s.installed)
}

// plansUnder is [Store.Plans] for the beacon genesis of any revision. The caller holds mu.
func (s *Store) plansUnder(revision *network.Revision) (plans []network.Plan) {
	seen := map[network.Plan]bool{{}: true}
	for _, e := range s.forGenesisOf(revision) {
		listed := []network.Plan{e.plan}
		if e.Sequence >= s.installed.Notice().Sequence { // An older file's list is in a later one's, unless it was false.
			listed = slices.Concat(e.earlierPlans, listed)
		}
		for _, plan := range listed {
			if !seen[plan] {
				seen[plan], plans = true, append(plans, plan)
			}
		}
	}
	return plans
}

// MissedPlan returns the plan of the newest revision, unless the installed one has the same.
func (s *Store) MissedPlan() network.Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if entries := s.standing(); len(entries) > 0 && entries[len(entries)-1].plan != s.installed.Handoff().Plan() {
		return entries[len(entries)-1].plan
	}
	return network.Plan{}
}

// newest returns the revisions with the highest number. Several are twins. The caller holds mu.
func (s *Store) newest() []entry {
	entries := s.standing()
	highest := entries[len(entries)-1].Sequence
	return slices.DeleteFunc(entries, func(e entry) bool { return e.Sequence != highest })
}

// Files lists the revisions for the roll call. The newest of all is wanted, unless it has a twin.
func (s *Store) Files() rollcall.Files {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := rollcall.Files{Wanted: s.kept[s.installed.Name()].asCalled()}
	for _, e := range s.standing() {
		files.Kept = append(files.Kept, e.asCalled())
	}
	if newest := s.newest(); len(newest) == 1 {
		files.Wanted = newest[0].asCalled()
	}
	return files
}

// Variant is that of the installed revision; see [rollcall.WithVariant].
func (s *Store) Variant() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kept[s.installed.Name()].asCalled().Variant
}

func (e entry) asCalled() rollcall.File {
	return rollcall.File{Name: e.Name(), Settings: e.digest, Variant: fmt.Sprintf("%x", e.butThreshold[:4])}
}

// Report says whether the operator has anything to do. Its advice calls the home by the given name.
func (s *Store) Report(dir home.Home) rest.NetworkFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	report := rest.NetworkFile{Installed: s.installed.Name(), Sequence: s.installed.Notice().Sequence}
	highest, newest := uint64(0), []string(nil)
	for _, e := range s.newest() {
		highest, newest = e.Sequence, append(newest, e.Name())
	}
	switch {
	case s.unread != nil && s.unread.Sequence > highest:
		report.Newer = s.unread.Name()
		report.Advice = fmt.Sprintf("network file %s has been signed, but this node has not been able to fetch or read it; "+
			"if that lasts, get it from its publisher, and see whether it needs a newer program", report.Newer)
	case len(newest) > 1:
		report.Twins = newest
		report.Advice = fmt.Sprintf("different network files are signed with one number (%s), so the signers have slipped "+
			"or their keys are stolen; install none of them until the signers publish a higher number",
			strings.Join(newest, ", "))
	case newest[0] != report.Installed:
		report.Newer = newest[0]
		report.Advice = fmt.Sprintf("a newer network file is signed; check its name with its publisher, and run `%s`",
			InstallCommand(report.Newer, dir))
	}
	return report
}
