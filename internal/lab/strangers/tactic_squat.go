package strangers

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// squatLasts is short, so that one stranger leaves many identities in its targets' address books.
const squatLasts = 5 * time.Second

// squat takes places among every target's peers, and says nothing more. If places, or referrals, go to
// whoever came first or has the most identities, a node that restarts finds no honest peer.
func squat(ctx context.Context, s *stranger) {
	for _, layer := range []home.Part{home.EnginePart, home.ConsensusPart} {
		s.join(ctx, layer, func(*guise) {})
	}
	s.every(ctx, squatLasts, s.retire)
}
