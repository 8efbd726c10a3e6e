package receipt

import (
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const warnEvery = time.Hour

// Heed warns the logger, once an hour, if a node gives notice of rules under which the verifier would stop. The notice may be nil.
// It is only the node's word, so nothing else depends on it.
func (v *Verifier) Heed(notice *rest.Notice) {
	if notice == nil || notice.Version <= ledger.NewestVersion.Number() {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.warned) >= warnEvery {
		v.warned = time.Now()
		v.config.Logger.Warn("a node says that new rules are coming, under which this program can prove nothing; install a newer release",
			"version", notice.Version, "as_soon_as", time.UnixMilli(int64(notice.AtMs)).UTC().Format(time.RFC3339))
	}
}
