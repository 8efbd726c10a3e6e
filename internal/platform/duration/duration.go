// Package duration reads spans of time as operators write them: in Go's units, and in days too.
package duration

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var withDays = regexp.MustCompile(`^([-+]?)([0-9.]+)d([0-9].*)?$`)

// Parse reads "90s", "21d" or "1d12h". A day is always 24 hours.
func Parse(text string) (time.Duration, error) {
	bad := fmt.Errorf("%q is not a duration such as 90s, 15m, 36h or 21d", text)
	parts := withDays.FindStringSubmatch(text)
	if parts == nil {
		span, err := time.ParseDuration(text)
		if err != nil {
			return 0, bad
		}
		return span, nil
	}
	asHours, err := time.ParseDuration(parts[2] + "h")
	rest, restErr := time.ParseDuration("0s" + parts[3])
	if err != nil || restErr != nil || asHours > (math.MaxInt64-rest)/24 {
		return 0, bad
	}
	if strings.HasPrefix(text, "-") {
		return -24*asHours - rest, nil
	}
	return 24*asHours + rest, nil
}

// AcceptDays makes every duration flag of a command, and of those under it, read its value with [Parse].
func AcceptDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" {
			flag.Value = inDays{flag.Value}
		}
	})
	for _, child := range cmd.Commands() {
		AcceptDays(child)
	}
}

type inDays struct{ pflag.Value }

func (v inDays) Set(text string) error {
	span, err := Parse(text)
	if err != nil {
		return err
	}
	return v.Value.Set(span.String())
}
