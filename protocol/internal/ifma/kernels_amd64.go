//go:build !purego

package ifma

import "golang.org/x/sys/cpu"

// Each kernel has two forms. The one in AVX2 is for processors without IFMA.
var (
	hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
	hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA
)

// Available reports whether this program can call [SumIsSmall] on this processor.
func Available() bool { return hasIFMA || hasAVX2 }

// termsMinAVX2 is those of six signatures. With fewer, the doublings at the end cost more than the lanes save.
const termsMinAVX2 = 13

// Quicker reports whether [SumIsSmall] is available, and quicker than the library for so many terms.
func Quicker(terms int) bool { return hasIFMA || hasAVX2 && terms >= termsMinAVX2 }

// The arithmetic reads each lane before it writes it, so out may be a or b.

func add(out, a, b *elements) {
	if hasIFMA {
		addIFMA(out, a, b)
	} else {
		addAVX2(out, a, b)
	}
}

func sub(out, a, b *elements) {
	if hasIFMA {
		subIFMA(out, a, b)
	} else {
		subAVX2(out, a, b)
	}
}

func mul(out, a, b *elements) {
	if hasIFMA {
		mulIFMA(out, a, b)
	} else {
		mulAVX2(out, a, b)
	}
}

// square squares so many times over, and at least once.
func square(out, a *elements, times int) {
	if hasIFMA {
		squareIFMA(out, a, times)
	} else {
		squareAVX2(out, a, times)
	}
}

// pick takes a table whose lane m holds m+1 times one point, and gives each lane of out its digit's multiple of
// that point. The digits are in the form of [signedDigits]. It does not set out.negatedProduct.
func pick(out, table *addends, digits uint32) {
	if hasIFMA {
		pickIFMA(out, table, digits)
		return
	}
	for lane := range lanes {
		switch digit := int(digits>>(lane*digitBits)&15) - 7; {
		case digit > 0:
			out.setLane(lane, &table.sum, &table.difference, &table.twiceZ, &table.product, digit-1)
		case digit < 0:
			out.setLane(lane, &table.difference, &table.sum, &table.twiceZ, &table.negatedProduct, -digit-1)
		default:
			out.setLane(lane, &one, &one, &two, &zero, 0)
		}
	}
}

func (q *addends) setLane(lane int, sum, difference, twiceZ, product *elements, fromLane int) {
	q.sum.copyLane(lane, sum, fromLane)
	q.difference.copyLane(lane, difference, fromLane)
	q.twiceZ.copyLane(lane, twiceZ, fromLane)
	q.product.copyLane(lane, product, fromLane)
}

//go:noescape
func addIFMA(out, a, b *elements)

//go:noescape
func addAVX2(out, a, b *elements)

//go:noescape
func subIFMA(out, a, b *elements)

//go:noescape
func subAVX2(out, a, b *elements)

//go:noescape
func mulIFMA(out, a, b *elements)

//go:noescape
func mulAVX2(out, a, b *elements)

//go:noescape
func squareIFMA(out, a *elements, times int)

//go:noescape
func squareAVX2(out, a *elements, times int)

//go:noescape
func pickIFMA(out, table *addends, digits uint32)
