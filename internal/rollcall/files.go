package rollcall

import (
	"regexp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A host record has the digest of the handoff settings, which a change of signers or of time servers leaves as it is.
// So a host also says its file's variant, which is the start of a hash of all but the threshold. Earlier releases refuse a
// card with another field, so that goes at the end of the release's text.

var variantPattern = regexp.MustCompile(`(?s)^(.*?) ?#([0-9a-f]{8})$`)

// VariantBytes is what [WithVariant] adds.
const VariantBytes = len(" #01234567")

// WithVariant adds a variant to the text of a release. Either may be empty.
func WithVariant(release, variant string) []byte {
	if variant != "" {
		release += " #" + variant
	}
	return []byte(release)
}

func splitRelease(text []byte) (release, variant string) {
	if parts := variantPattern.FindSubmatch(text); parts != nil {
		return string(parts[1]), string(parts[2])
	}
	return string(text), ""
}

// File is a network file, as hosts speak of it.
type File struct {
	Name     string
	Settings wire.Hash
	Variant  string
}

// Files are those that a node keeps.
type Files struct {
	Kept   []File // Oldest first.
	Wanted File   // One of them.
}

// nameOf credits a host with no later file than it has shown.
func (f Files) nameOf(settings wire.Hash, variant string) string {
	if settings.IsZero() {
		return ""
	}
	fitting := slices.DeleteFunc(slices.Clone(f.Kept), func(kept File) bool {
		return kept.Settings != settings || variant != "" && kept.Variant != variant
	})
	switch {
	case len(fitting) == 0:
		return settings.String()
	case slices.ContainsFunc(fitting, func(other File) bool { return other.Variant != fitting[0].Variant }):
		return fitting[0].Name + " or later"
	case slices.Contains(fitting, f.Wanted):
		return f.Wanted.Name
	}
	return fitting[len(fitting)-1].Name
}
