package aggregation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file exchanges host records with earlier releases, which know neither cards nor unchecked records. They ban
// whoever sends them a forgery, so a record is checked before it goes to one.

const earlierFileDomain = "larchmont/host-records-file/v1"

type earlierProtocols struct {
	push    *p2p.Stream
	compare *p2p.Service
}

type earlierRecord struct {
	Claim         directory.Claim
	Signature     bls.Signature
	NodeSignature []byte `ssz-max:"128"`
}

type earlierBatch struct {
	Records []earlierRecord `ssz-max:"8192"`
}

type earlierSummary struct {
	Era     beacon.Era
	Salt    uint64
	Buckets [64]uint64
}

// runsEarlier is false until the neighbour has listed its protocols. Taking a newcomer for an earlier release would cost
// us both a pairing for each record, and the other mistake costs one message.
func (r *records) runsEarlier(id p2p.PeerID) bool {
	return !r.push.ListedBy(id) && r.earlier.push.ListedBy(id)
}

// pushEarlier sends the news to some neighbours. The caller holds mu.
func (r *records) pushEarlier(to []p2p.PeerID) {
	if len(to) == 0 {
		return
	}
	var checked []directory.Record
	for _, record := range someOf(r.news, newsBytesMax) {
		if record, good := r.checked(record); good {
			checked = append(checked, record)
		}
	}
	encoded := encodeEarlier(checked, newsBytesMax)
	for _, id := range to {
		r.earlier.push.Send(id, encoded)
	}
}

func (r *records) askEarlier(ctx context.Context, id p2p.PeerID, arrived *p2p.Arrival) ([]byte, error) {
	r.mu.Lock()
	summary := r.directory.Summarize(rand.Uint64(), directory.WithoutCards)
	r.mu.Unlock()
	return r.earlier.compare.RequestCounting(ctx, id, wire.MustMarshal(&earlierSummary{summary.Era, summary.Salt, summary.Buckets}), arrived)
}

func (r *records) answerEarlier(ctx context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
	var theirs earlierSummary
	if err := wire.Unmarshal(request, &theirs); err != nil {
		return nil, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	checked, err := r.differing(ctx, directory.Summary{Era: theirs.Era, Salt: theirs.Salt, Buckets: theirs.Buckets, Doubted: math.MaxUint64})
	return encodeEarlier(checked, batchBytesMax), err
}

func encodeEarlier(checked []directory.Record, bytesMax int) []byte {
	var earlier earlierBatch
	for _, record := range someOf(checked, bytesMax) {
		earlier.Records = append(earlier.Records, earlierRecord{record.Claim, record.Signature, record.NodeSignature})
	}
	return wire.MustMarshal(&earlier)
}

func decodeEarlierBatch(encoded []byte) (records []directory.Record, _ error) {
	var received earlierBatch
	if err := wire.Unmarshal(encoded, &received); err != nil {
		return nil, err
	}
	for _, record := range received.Records {
		records = append(records, directory.Record{Claim: record.Claim, Signature: record.Signature, NodeSignature: record.NodeSignature})
	}
	return records, nil
}
