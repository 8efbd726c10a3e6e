//go:build !purego

package ifma

import "math/big"

// The curve is -x² + y² = 1 + dx²y². The formulas are those of RFC 8032, section 5.1.4. As -1 is a square and d is
// not, they hold for every pair of points on the curve, and z is never zero.
var (
	bigD           = new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	curveD, twiceD = inEveryLane(bigD), inEveryLane(new(big.Int).Lsh(bigD, 1))
	neutral        = points{y: one, z: one}
)

// points is eight points (x/z, y/z) in extended coordinates, where tz = xy.
type points struct{ x, y, z, t elements }

// addends is eight points in the form that an addition reads: y+x, y-x, 2z and 2dt. A table also has -2dt, so that
// negating a point only exchanges parts. The assembly of [pickIFMA] knows this order.
type addends struct{ sum, difference, twiceZ, product, negatedProduct elements }

// scratch is the temporaries of the formulas, named as in the RFC. On the stack they would straddle cache lines.
type scratch struct{ a, b, c, d, e, f, g, h elements }

// decode reports whether all eight are points. It takes what ZIP-215 takes: y need not be below p, and a zero x may
// have either sign.
func (s *scratch) decode(p *points, encoded *[lanes]*[32]byte) bool {
	var signs laneSet
	for lane, b := range encoded {
		p.y.set(lane, b)
		signs |= b[31] >> 7 << lane
	}
	// x² = u/v, where u = y²-1 and v = dy²+1, which is never zero.
	x, u, v, other := &p.x, &s.a, &s.b, &s.c
	square(u, &p.y, 1)
	mul(v, u, &curveD)
	add(v, v, &one)
	sub(u, u, &one)
	// With x = u(uv)^((p-5)/8), vx² is u(uv)^((p-1)/4). That is u or -u just if u/v is a square.
	mul(other, u, v)
	rootPower(x, other, &s.d, &s.e)
	mul(x, x, u)
	square(other, x, 1)
	mul(v, v, other)
	sub(other, v, u)
	right, _ := other.classify()
	add(other, v, u)
	if opposite, _ := other.classify(); right|opposite != allLanes {
		return false
	}
	mul(other, x, &rootOfMinusOne)
	x.take(other, ^right)
	_, odds := x.classify()
	sub(other, &zero, x)
	x.take(other, odds^signs)
	p.z = one
	mul(&p.t, x, &p.y)
	return true
}

// prepare does not set q.negatedProduct.
func (q *addends) prepare(p *points) {
	mul(&q.product, &p.t, &twiceD)
	add(&q.sum, &p.y, &p.x)
	sub(&q.difference, &p.y, &p.x)
	add(&q.twiceZ, &p.z, &p.z)
}

// add adds q to p.
func (s *scratch) add(p *points, q *addends) {
	mul(&s.d, &p.z, &q.twiceZ)
	s.finishAdding(p, q)
}

// addAffine is add for points whose z is one. It does not read q.twiceZ.
func (s *scratch) addAffine(p *points, q *addends) {
	add(&s.d, &p.z, &p.z)
	s.finishAdding(p, q)
}

// finishAdding needs s.d.
func (s *scratch) finishAdding(p *points, q *addends) {
	sub(&s.a, &p.y, &p.x)
	add(&s.b, &p.y, &p.x)
	mul(&s.c, &p.t, &q.product)
	mul(&s.a, &s.a, &q.difference)
	mul(&s.b, &s.b, &q.sum)
	sub(&s.f, &s.d, &s.c)
	add(&s.g, &s.d, &s.c)
	sub(&s.e, &s.b, &s.a)
	add(&s.h, &s.b, &s.a)
	mul(&p.z, &s.f, &s.g)
	mul(&p.x, &s.e, &s.f)
	mul(&p.y, &s.g, &s.h)
	mul(&p.t, &s.e, &s.h)
}

// double doubles p so many times, which must be at least once. Doubling does not read t, so only the last sets it.
func (s *scratch) double(p *points, times int) {
	for range times {
		square(&s.c, &p.z, 1)
		square(&s.a, &p.x, 1)
		add(&s.e, &p.x, &p.y)
		square(&s.b, &p.y, 1)
		square(&s.e, &s.e, 1)
		add(&s.c, &s.c, &s.c)
		sub(&s.g, &s.a, &s.b)
		add(&s.h, &s.a, &s.b)
		add(&s.f, &s.c, &s.g)
		sub(&s.e, &s.h, &s.e)
		mul(&p.z, &s.f, &s.g)
		mul(&p.x, &s.e, &s.f)
		mul(&p.y, &s.g, &s.h)
	}
	mul(&p.t, &s.e, &s.h)
}

// neutralLanes says which points are (0, 1). No point has a zero z, but memory that was never set does, and would
// otherwise pass.
func (s *scratch) neutralLanes(p *points) laneSet {
	sub(&s.a, &p.y, &p.z)
	xZero, _ := p.x.classify()
	yOne, _ := s.a.classify()
	zZero, _ := p.z.classify()
	return xZero & yOne &^ zZero
}

func (p *points) copyLane(lane int, from *points, fromLane int) {
	p.x.copyLane(lane, &from.x, fromLane)
	p.y.copyLane(lane, &from.y, fromLane)
	p.z.copyLane(lane, &from.z, fromLane)
	p.t.copyLane(lane, &from.t, fromLane)
}

func (q *addends) copyLane(lane int, from *addends, fromLane int) {
	q.sum.copyLane(lane, &from.sum, fromLane)
	q.difference.copyLane(lane, &from.difference, fromLane)
	q.twiceZ.copyLane(lane, &from.twiceZ, fromLane)
	q.product.copyLane(lane, &from.product, fromLane)
	q.negatedProduct.copyLane(lane, &from.negatedProduct, fromLane)
}
