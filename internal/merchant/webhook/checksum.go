package webhook

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

var errCursorDamaged = errors.New("it is damaged, or was edited; restore it and its queue from one backup, " +
	"or delete it and give --from the cursor of the last event that every server has taken")

type plainPosition position

// checkedPosition is how a [position] is saved. Without a checksum, one flipped bit in a digit would skip blocks in silence.
type checkedPosition struct {
	plainPosition

	Checksum *uint32 `json:"checksum"` // The first release wrote none.
}

func (p position) checksum() uint32 {
	text := fmt.Appendf(nil, "%x %s %d", p.ChainID[:], p.Cursor, p.Queued)
	if p.Asked != nil {
		text = fmt.Appendf(text, " %s %d %d", p.Asked.ID, p.Asked.AtMs, p.Asked.TimeMs)
	}
	if p.Revision > 0 {
		text = fmt.Appendf(text, " r%d ", p.Revision)
	}
	return crc32.ChecksumIEEE(append(text, p.Queue...))
}

func (p position) MarshalJSON() ([]byte, error) {
	return json.Marshal(checkedPosition{plainPosition(p), new(p.checksum())})
}

func (p *position) UnmarshalJSON(data []byte) error {
	var saved checkedPosition
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	if *p = position(saved.plainPosition); saved.Checksum != nil && *saved.Checksum != p.checksum() {
		return errCursorDamaged
	}
	return nil
}
