package load

import "github.com/larchmont-pay/larchmont/internal/lab/record"

// samplesMin is how many transfers of each outcome are kept in memory, if there are as many. Up to twice that may be.
const samplesMin = 60

// leave is called by each goroutine that has done with a payment. The last hands it to the record.
func (m *Merchants) leave(p *payment) {
	if p.callers.Add(-1) > 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if outcome := p.Outcome(); outcome != nil && p.Kind != record.Invalid {
		if m.samples[outcome.Reason] == nil {
			m.samples[outcome.Reason] = &sample{stride: 1}
		}
		m.samples[outcome.Reason].offer(p.Transfer)
	}
	if m.transfers = append(m.transfers, *p.Transfer); len(m.transfers) < spoolTransfers {
		return
	}
	full := m.transfers
	m.transfers = make([]record.Transfer, 0, spoolTransfers)
	m.calls.Go(func() {
		extent := m.Spool.PutTransfers(full)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.spooled = append(m.spooled, extent)
	})
}

// sample keeps transfers at even steps through a stream of unknown length.
type sample struct {
	kept         []*record.Transfer
	seen, stride int
}

func (s *sample) offer(t *record.Transfer) {
	if s.seen%s.stride == 0 {
		s.kept = append(s.kept, t)
	}
	if s.seen++; len(s.kept) == 2*samplesMin {
		for i := range samplesMin {
			s.kept[i] = s.kept[2*i]
		}
		s.kept, s.stride = s.kept[:samplesMin], 2*s.stride
	}
}

// Samples returns valid transfers at even steps through those of each outcome, so that a rare one is not missed.
// It follows [Merchants.Finish].
func (m *Merchants) Samples() (samples []*record.Transfer) {
	for _, s := range m.samples {
		samples = append(samples, s.kept...)
	}
	return samples
}
