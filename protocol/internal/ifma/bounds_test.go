package ifma

import (
	"maps"
	"math/bits"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const limbMax = 1<<52 - 1

// An interval holds every value that a lane of a register can have.
type interval struct{ least, most uint64 }

// This runs the shipped assembly on intervals, so it covers every input at once, and needs no IFMA. Given limbs below
// 2^52, nothing wraps around, no factor loses a bit, and the limbs that are stored or squared again are below 2^52.
func TestNoKernelCanOverflow(t *testing.T) {
	source, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	for _, kernel := range []string{"addIFMA", "subIFMA", "mulIFMA", "squareIFMA"} {
		m := machine{t: t, values: map[string]interval{}}
		for _, data := range regexp.MustCompile(`DATA (\S+)/8, \$(\w+)`).FindAllStringSubmatch(string(source), -1) {
			m.values[data[1]] = m.read("$" + data[2])
		}
		m.run(string(source), kernel, m.step)
		if m.stores != 5 {
			t.Errorf("%s stored %d limbs", kernel, m.stores)
		}
	}
}

type machine struct {
	t      *testing.T
	line   string
	values map[string]interval
	atLoop map[string]interval
	stores int
}

func (m *machine) run(source, kernel string, step func(instruction string, operands []string)) {
	_, body, _ := strings.Cut(source, "TEXT ·"+kernel+"(SB)")
	body, _, _ = strings.Cut(body, "\tRET")
	for _, line := range strings.Split(strings.TrimSpace(body), "\n")[1:] {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", "")); len(fields) > 0 {
			m.line = kernel + ":" + line
			step(fields[0], fields[1:])
		}
	}
}

func (m *machine) require(holds bool, otherwise string) {
	if !holds {
		m.t.Fatalf("%s: %s", m.line, otherwise)
	}
}

func (m *machine) read(operand string) interval {
	if value, known := m.values[operand]; known {
		return value
	}
	if n, err := strconv.ParseUint(strings.TrimPrefix(operand, "$"), 0, 64); err == nil {
		return interval{n, n}
	}
	m.require(strings.HasSuffix(operand, "X)"), operand+" was never set")
	return interval{0, limbMax}
}

func (m *machine) write(operand string, value interval) {
	if strings.HasPrefix(operand, "Z") {
		m.values[operand] = value
		return
	}
	m.require(value.most <= limbMax, "stores too large a limb")
	m.stores++
}

func (m *machine) step(instruction string, operands []string) {
	switch instruction {
	case "MOVQ", "DECQ", "VZEROUPPER":
	case "again:":
		m.atLoop = maps.Clone(m.values)
	case "JG":
		for register, before := range m.atLoop {
			now := m.values[register]
			m.require(before.least <= now.least && now.most <= before.most, register+" grows in the loop")
		}
	case "VPXORQ":
		m.require(operands[0] == operands[1], "does not zero")
		m.write(operands[2], interval{})
	case "VPBROADCASTQ", "VMOVDQU64", "VMOVDQA64":
		m.write(operands[1], m.read(operands[0]))
	default:
		m.require(len(operands) == 3, "is not modelled")
		m.write(operands[2], m.compute(instruction, m.read(operands[0]), m.read(operands[1]), operands[2]))
	}
}

func (m *machine) compute(instruction string, a, b interval, to string) interval {
	switch instruction {
	case "VPADDQ":
		m.require(a.most+b.most >= a.most, "may overflow")
		return interval{a.least + b.least, a.most + b.most}
	case "VPSUBQ":
		m.require(b.least >= a.most, "may go below zero")
		return interval{b.least - a.most, b.most - a.least}
	case "VPSLLQ":
		m.require(b.most<<a.most>>a.most == b.most, "may overflow")
		return interval{b.least << a.most, b.most << a.most}
	case "VPSRLQ":
		return interval{b.least >> a.most, b.most >> a.most}
	case "VPANDQ":
		return interval{0, min(a.most, b.most)}
	}
	m.require(instruction == "VPMADD52LUQ" || instruction == "VPMADD52HUQ", "is not modelled")
	m.require(a.most <= limbMax && b.most <= limbMax, "a factor may lose its top bits")
	high, low := bits.Mul64(a.most, b.most)
	half := interval{0, limbMax}
	if high == 0 && low <= limbMax {
		half.most = low
	} else {
		// Only the low half is taken of a product with a constant.
		m.require(a.least != a.most && b.least != b.most, "the product may not fit its low half")
	}
	return m.compute("VPADDQ", half, m.read(to), to)
}
