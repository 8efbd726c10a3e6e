package core

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// view is the core as [pacemaker.Chain] and [startup.Chain]. It only reads.
type view struct{ c *Core }

func (v view) Head() *pacemaker.Block           { return &v.c.head.timing }
func (v view) Position() beacon.Position        { return v.c.certificates.position }
func (v view) Committee() *beacon.Committee     { return v.c.verifier.Newest() }
func (v view) NextCommittee() *beacon.Committee { return v.c.head.state.Next() }
func (v view) Keys() []bls.PublicKey            { return v.c.config.Keys }
func (v view) Signers() beacon.Bitmap           { return v.c.voter.signers }
func (v view) UnfinalizedRounds() int64         { return v.c.unfinalizedRounds() }
func (v view) Stalled() bool                    { return v.c.votingHasStalled() }
func (v view) Doubled(task *beacon.Header) bool { return v.c.seatOf(task).doubled() }
func (v view) SparesAccidents() bool            { return v.c.sparesAccidents() }

func (v view) AnySeen(passes func(*beacon.Header) bool) bool { return v.c.anySeen(passes) }

func (v view) ImportBarsFinalize(key bls.PublicKey, position beacon.Position) bool {
	return v.c.config.ImportedByKey[key].bars(beacon.Finalize, position)
}
