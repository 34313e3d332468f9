package fixedbase

import (
	"crypto/rand"
	"testing"

	"filippo.io/edwards25519"
)

// listTestScalars returns random scalars, and those around each power of two, which have the extreme digits.
func listTestScalars() (scalars []*edwards25519.Scalar) {
	reduce := func(wide [64]byte) *edwards25519.Scalar {
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
		return scalar
	}
	one := reduce([64]byte{1})
	for bit := range 256 {
		var power, random [64]byte
		power[bit/8] = 1 << (bit % 8)
		rand.Read(random[:])
		for _, scalar := range []*edwards25519.Scalar{reduce(power), reduce(random)} {
			scalars = append(scalars, scalar, edwards25519.NewScalar().Negate(scalar),
				edwards25519.NewScalar().Add(scalar, one), edwards25519.NewScalar().Subtract(scalar, one))
		}
	}
	return scalars
}

func TestSumsEqualThoseOfTheLibrary(t *testing.T) {
	scalars := listTestScalars()
	point := new(edwards25519.Point).ScalarBaseMult(scalars[len(scalars)-1])
	table := NewTable(point)
	sums, expected := make([]Sum, len(scalars)), map[int][32]byte{}
	for index, first := range scalars {
		second := scalars[len(scalars)-1-index]
		sums[index] = NewSum()
		table.AddMultiple(&sums[index], first)
		GetGeneratorTable().AddMultiple(&sums[index], second)
		expected[index] = [32]byte(new(edwards25519.Point).VarTimeDoubleScalarBaseMult(first, point, second).Bytes())
	}
	EncodeSums(sums, func(index int, encoding [32]byte) {
		if encoding != expected[index] {
			t.Errorf("scalar %x: the sum is %x, expected %x", scalars[index].Bytes(), encoding, expected[index])
		}
		delete(expected, index)
	})
	if len(expected) > 0 {
		t.Errorf("%d sums were not encoded", len(expected))
	}
}

func BenchmarkNewTable(b *testing.B) {
	for b.Loop() {
		NewTable(edwards25519.NewGeneratorPoint())
	}
}
