package signing

import (
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// An overlay makes a file of its lower layer anew when that is first opened for writing.
func TestAKeyThatHasSignedOnAnOverlayKeepsItsRecord(t *testing.T) {
	lower, keys := signedHome(t)
	dir := home.Home(t.TempDir())
	layers := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", lower, t.TempDir(), t.TempDir())
	runtime.LockOSThread() // For good, so that the thread and its mounts end with the test.
	if unix.Unshare(unix.CLONE_NEWNS) != nil || unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") != nil ||
		unix.Mount("overlay", string(dir), "overlay", 0, layers) != nil {
		t.Skip("this user cannot mount an overlay here")
	}
	defer func() { must(t, unix.Unmount(string(dir), unix.MNT_DETACH)) }()

	keeper, err := OpenKeeper(dir, beacon.ID{1}, keys, atRound(7))
	must(t, err)
	must(t, keeper.Keep(atRound(9)), keeper.Close())
	if round, known := knownRound(t, dir, keys, core.Safety{}); !known || round != 9 {
		t.Errorf("after it has signed: round %d, known: %t", round, known)
	}
}
