package rest

// Copy says that another running node has proved that it has this one's peer id.
type Copy struct {
	StartedFirst bool `json:"started_first" doc:"This node did. If not, it fails /readyz."`
}

// What a [Copy] means, and what to do about it.
const (
	CopyDetail = "another running node has the same peer id, so one is a copy of the other's home, and peers send each only some of their messages"
	CopyRemedy = "stop the copy, delete keys/engine-peer.hex and keys/consensus-peer.hex in its home, and start it again"
)
