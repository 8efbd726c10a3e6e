package execution

import (
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// copyReportLasts keeps the last words of a consensus process that has stopped from standing for ever.
const copyReportLasts = 10 * time.Second

// copyOfHome is nil unless another running node has the peer id of either process.
func (n *node) copyOfHome() *rest.Copy {
	if found := n.host.Copy(); found != p2p.NoCopy {
		return &rest.Copy{StartedFirst: found == p2p.NewerCopy}
	}
	if contact := n.engine.Contact(); contact != nil && contact.Report.Copied && contact.Within(copyReportLasts) {
		return &rest.Copy{StartedFirst: contact.Report.CopyIsNewer}
	}
	return nil
}
