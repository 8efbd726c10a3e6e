//go:build !purego

package ifma

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// This runs the shipped AVX2 assembly on symbols, so it covers every input at once. Given limbs below 2^52, each kernel
// stores the right number modulo p in limbs below 2^52, and reads no limb that it may have overwritten.
// It takes on trust only the three floating-point steps that _asm/avx2.go derives, and allows no others.
func TestTheAVX2KernelsAreRightForEveryInput(t *testing.T) {
	source, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	for _, kernel := range []string{"addAVX2", "subAVX2", "mulAVX2", "squareAVX2"} {
		m := algebra{machine{t: t}, map[string]form{}, map[symbol][2]int64{unit: {1, 1}}}
		for _, data := range regexp.MustCompile(`DATA (four\w+<>)\S+ (\S+)`).FindAllStringSubmatch(string(source), -1) {
			m.line = data[1] + "+0(SB)"
			m.require(m.forms[m.line] == nil || maps.Equal(m.forms[m.line], m.formOf(data[2])), "its lanes differ")
			m.forms[m.line] = m.formOf(data[2])
		}
		m.run(string(source), kernel, m.execute)
		for half := range 2 {
			m.checkResult(kernel, half)
		}
	}
}

// A symbol is a whole number that depends on the input. Limbs are named by their addresses.
type symbol struct{ kind, a, b string }

var unit = symbol{kind: "one"}

func productOf(kind, a, b string) symbol { return symbol{kind, min(a, b), max(a, b)} }

// A form is a sum of multiples of symbols. A lane holds its value modulo 2^64.
type form map[symbol]int64

func bitsOf(f float64) form { return form{unit: int64(math.Float64bits(f))} }

func (f form) plus(times int64, g form) form {
	sum := maps.Clone(f)
	for s, n := range g {
		if sum[s] += times * n; sum[s] == 0 {
			delete(sum, s)
		}
	}
	return sum
}

type algebra struct {
	machine

	forms  map[string]form
	bounds map[symbol][2]int64
}

func (m *algebra) within(s symbol, least, most int64) form {
	m.bounds[s] = [2]int64{least, most}
	return form{s: 1}
}

// only returns the one symbol that f must be.
func (m *algebra) only(kind string, f form) (s symbol) {
	for each := range f {
		s = each
	}
	m.require(len(f) == 1 && f[s] == 1 && s.kind == kind, "takes what is not a "+kind)
	return s
}

// The kernels have out in AX, a in CX and b in DX.
func (m *algebra) formOf(operand string) form {
	if f, known := m.forms[operand]; known {
		return f
	}
	if n, err := strconv.ParseUint(strings.TrimPrefix(operand, "$"), 0, 64); err == nil {
		return form{unit: int64(n)}
	}
	offset, base, _ := strings.Cut(operand, "(")
	m.require(base == "CX)" || base == "DX)", operand+" was never set")
	m.require(m.forms[offset+"(AX)"] == nil, operand+" may have been overwritten")
	return m.within(symbol{kind: "limb", a: operand}, 0, limbMax)
}

func (m *algebra) execute(instruction string, operands []string) {
	switch instruction {
	case "MOVQ", "again:", "DECQ", "JG", "VZEROUPPER": // Each round of a square starts from memory.
	case "VPXOR":
		m.require(operands[0] == operands[1], "does not zero")
		m.forms[operands[2]] = form{}
	case "VMOVDQU":
		m.forms[operands[1]] = m.formOf(operands[0])
	default:
		m.require(len(operands) == 3, "is not modelled")
		m.forms[operands[2]] = m.combine(instruction, m.formOf(operands[0]), m.formOf(operands[1]), m.forms[operands[2]])
	}
}

func (m *algebra) combine(instruction string, a, b, old form) form {
	switch {
	case instruction == "VPADDQ":
		return b.plus(1, a)
	case instruction == "VPSUBQ":
		return b.plus(-1, a)
	case instruction == "VPSLLQ":
		return form{}.plus(1<<a[unit], b)
	case instruction == "VPSRLQ" && maps.Equal(a, form{unit: limbBits}):
		return m.carryOf(b)
	case instruction == "VPAND" && maps.Equal(a, form{unit: limbMask}):
		m.forms[fmt.Sprint(b)] = b.plus(-1<<limbBits, m.carryOf(b))
		return m.within(symbol{kind: "masked", a: fmt.Sprint(b)}, 0, limbMask)
	case instruction == "VPOR" && maps.Equal(b, bitsOf(0x1p52)):
		return form{m.only("limb", a): 1}.plus(1, b)
	case instruction == "VSUBPD" && maps.Equal(a, bitsOf(0x1p52)):
		return form{{kind: "float", a: m.only("limb", b.plus(-1, a)).a}: 1}
	case instruction == "VSUBPD" && maps.Equal(b, bitsOf(0x1p104-0x1.8p52)):
		high := m.only("high", a.plus(-1, bitsOf(0x1p104)))
		return form{productOf("rest", high.a, high.b): 1}
	}
	m.require(instruction == "VFMADD231PD", "is not modelled")
	x, y := m.only("float", a).a, m.only("float", b).a
	if maps.Equal(old, bitsOf(0x1p104)) {
		return old.plus(1, m.within(productOf("high", x, y), 0, limbMax-1))
	}
	m.require(m.only("rest", old) == productOf("rest", x, y), "mixes two products")
	return bitsOf(-0x1.8p52).plus(-1, m.within(productOf("low", x, y), -1<<51, 1<<51))
}

// carryOf shifts, which is right only if the lane holds the form's true value.
func (m *algebra) carryOf(f form) form {
	var least, most big.Int
	for s, n := range f {
		ends, bounded := m.bounds[s]
		if m.require(bounded, "shifts a float"); n < 0 {
			ends[0], ends[1] = ends[1], ends[0]
		}
		least.Add(&least, new(big.Int).Mul(big.NewInt(n), big.NewInt(ends[0])))
		most.Add(&most, new(big.Int).Mul(big.NewInt(n), big.NewInt(ends[1])))
	}
	m.require(least.IsUint64() && most.IsUint64(), "may have wrapped around")
	return m.within(symbol{kind: "carry", a: fmt.Sprint(f)}, 0, int64(most.Uint64()>>limbBits))
}

// checkResult takes what was stored from what should have been, which must leave only multiples of p.
func (m *algebra) checkResult(kernel string, half int) {
	limb := func(base string, i int) string {
		return strings.TrimPrefix(fmt.Sprintf("%d(%s)", 64*i+32*half, base), "0")
	}
	left := map[symbol]*big.Int{}
	count := func(s symbol, times int64, shift int) {
		if left[s] == nil {
			left[s] = new(big.Int)
		}
		left[s].Add(left[s], new(big.Int).Lsh(big.NewInt(times), uint(shift)))
	}
	for i := range zero {
		m.line = kernel + ": " + limb("AX", i)
		stored := m.formOf(limb("AX", i))
		m.require(m.bounds[m.only("carry", m.carryOf(stored))][1] <= 1, "may be too large a limb")
		for s, n := range stored {
			if s.kind == "masked" { // It had a symbol of its own only for its bounds.
				stored = stored.plus(-n, form{s: 1}).plus(n, m.forms[s.a])
			}
		}
		for s, n := range stored {
			count(s, -n, limbBits*i)
		}
		if sign := map[string]int64{"addAVX2": 1, "subAVX2": -1}[kernel]; sign != 0 {
			count(symbol{kind: "limb", a: limb("CX", i)}, 1, limbBits*i)
			count(symbol{kind: "limb", a: limb("DX", i)}, sign, limbBits*i)
			continue
		}
		for j := range zero {
			a, b := limb("CX", i), limb(map[string]string{"mulAVX2": "DX", "squareAVX2": "CX"}[kernel], j)
			count(productOf("low", a, b), 1, limbBits*(i+j))
			count(productOf("high", a, b), 1<<52, limbBits*(i+j))
		}
	}
	for s, n := range left {
		m.require(n.Mod(n, prime).Sign() == 0, fmt.Sprint("the result is wrong in ", s))
	}
}
