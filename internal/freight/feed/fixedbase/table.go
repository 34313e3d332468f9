// Package fixedbase multiplies a fixed point of edwards25519 with a large precomputed table, and no doublings.
// Its running time and its memory accesses depend on the scalars, so it must not be used with a confidential one.
package fixedbase

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	// windowBits gives a table of 480 KiB, and 32 additions per multiplication (journal/feed-cost.md).
	windowBits = 8
	// windowCount covers a reduced scalar, which is below 2^252 + 2^125. The top digit is thus at most maxDigit, even
	// with the carry.
	windowCount = (253 + windowBits - 1) / windowBits
	// maxDigit is the largest magnitude of a signed digit.
	maxDigit = 1 << (windowBits - 1)
)

// Table holds multiples of one point P. It is immutable.
type Table struct {
	// windows[w][d-1] is [d * 2^(w*windowBits)]P.
	windows [windowCount][maxDigit]addend
}

// addend is an affine point in the form that Sum.addPoint needs: y + x, y - x and 2dxy.
type addend struct{ yPlusX, yMinusX, xy2d field.Element }

// GetGeneratorTable returns the table of the base point of Ed25519.
var GetGeneratorTable = sync.OnceValue(func() *Table { return NewTable(edwards25519.NewGeneratorPoint()) })

// NewTable computes the table of point, which takes about 2 ms.
func NewTable(point *edwards25519.Point) *Table {
	table, twoD := &Table{}, computeTwoD()
	unit := new(edwards25519.Point).Set(point)
	multiples := make([]Sum, maxDigit)
	for window := range table.windows {
		multiple := edwards25519.NewIdentityPoint()
		for index := range multiples {
			x, y, z, t := multiple.Add(multiple, unit).ExtendedCoordinates()
			multiples[index] = Sum{x: *x, y: *y, z: *z, t: *t}
		}
		unit.Add(multiple, multiple)
		convertToAffine(multiples, func(index int, x, y field.Element) {
			entry := &table.windows[window][index]
			entry.yPlusX.Add(&y, &x)
			entry.yMinusX.Subtract(&y, &x)
			entry.xy2d.Multiply(entry.xy2d.Multiply(&x, &y), twoD)
		})
	}
	return table
}

// computeTwoD returns twice the curve's constant d = -121665/121666.
func computeTwoD() *field.Element {
	one, result := new(field.Element).One(), new(field.Element)
	result.Invert(result.Mult32(one, 121666))
	return result.Negate(result.Mult32(result, 2*121665))
}

// AddMultiple adds [scalar]P to sum.
func (t *Table) AddMultiple(sum *Sum, scalar *edwards25519.Scalar) {
	digits := splitIntoDigits(scalar)
	// The entries are copied before any arithmetic, so that their cache misses overlap.
	var addends [windowCount]addend
	for window, digit := range digits {
		addends[window] = t.windows[window][max(digit, -digit, 1)-1]
	}
	for window, digit := range digits {
		if digit != 0 {
			sum.addPoint(&addends[window], digit < 0)
		}
	}
}

// splitIntoDigits returns the digits of scalar in base 2^windowBits, from 1-maxDigit to maxDigit, lowest first.
func splitIntoDigits(scalar *edwards25519.Scalar) (digits [windowCount]int) {
	var padded [32 + 4]byte
	copy(padded[:], scalar.Bytes())
	carry := 0
	for window := range digits {
		bit := window * windowBits
		digit := carry + int(binary.LittleEndian.Uint32(padded[bit/8:])>>(bit%8)&(1<<windowBits-1))
		carry = (digit + maxDigit - 1) >> windowBits
		digits[window] = digit - carry<<windowBits
	}
	return digits
}
