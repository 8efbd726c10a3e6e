package cli

import (
	"fmt"
	"regexp"
	"strings"
)

// Cobra's refusals of a set of flags have no type, so they are known by their text.
var (
	flagsTogether  = regexp.MustCompile(`^if any flags in the group \[(.+)\] are set they must all be set; missing \[(.+)\]$`)
	flagsOneNeeded = regexp.MustCompile(`^at least one of the flags in the group \[(.+)\] is required$`)
	flagsExclusive = regexp.MustCompile(`^if any flags in the group \[(.+)\] are set none of the others can be; `)
)

// rewordFlagGroups turns such a refusal into what to type, and leaves any other message as it is.
func rewordFlagGroups(message string) string {
	if found := flagsTogether.FindStringSubmatch(message); found != nil {
		return fmt.Sprintf("%s go together, so add %s", listFlags(found[1], "and"), listFlags(found[2], "and"))
	}
	if found := flagsOneNeeded.FindStringSubmatch(message); found != nil {
		return "give " + listFlags(found[1], "or")
	}
	if found := flagsExclusive.FindStringSubmatch(message); found != nil {
		return fmt.Sprintf("give one of %s, and none of the others", listFlags(found[1], "and"))
	}
	return message
}

// listFlags writes "a b c" as "--a, --b or --c".
func listFlags(group, conjunction string) string {
	names := strings.Fields(group)
	last := len(names) - 1
	if last == 0 {
		return "--" + names[0]
	}
	return fmt.Sprintf("--%s %s --%s", strings.Join(names[:last], ", --"), conjunction, names[last])
}
