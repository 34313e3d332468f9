package fixedbase

import "filippo.io/edwards25519/field"

// Sum is a point in extended coordinates. Use NewSum; the zero value is not a point.
type Sum struct {
	x, y, z, t field.Element
	// zPrefixProduct is a temporary value of convertToAffine.
	zPrefixProduct field.Element
}

// NewSum returns the identity.
func NewSum() (sum Sum) {
	sum.y.One()
	sum.z.One()
	return sum
}

// addPoint adds point, or its negation. It is the complete formula of RFC 8032, section 5.1.4, with Z2 = 1, and uses
// the names of that section.
func (s *Sum) addPoint(point *addend, isNegated bool) {
	var a, b, c, d, e, f, g, h field.Element
	yPlusX, yMinusX, dMinusC, dPlusC := &point.yPlusX, &point.yMinusX, &f, &g
	if isNegated {
		yPlusX, yMinusX, dMinusC, dPlusC = yMinusX, yPlusX, dPlusC, dMinusC
	}
	a.Subtract(&s.y, &s.x)
	b.Add(&s.y, &s.x)
	d.Add(&s.z, &s.z)
	c.Multiply(&s.t, &point.xy2d)
	a.Multiply(&a, yMinusX)
	b.Multiply(&b, yPlusX)
	dMinusC.Subtract(&d, &c)
	dPlusC.Add(&d, &c)
	e.Subtract(&b, &a)
	h.Add(&b, &a)
	s.z.Multiply(&f, &g)
	s.x.Multiply(&e, &f)
	s.y.Multiply(&g, &h)
	s.t.Multiply(&e, &h)
}

// EncodeSums calls visit with the canonical encoding of each sum. They share one inversion, which costs as much as a
// multiplication by a scalar.
func EncodeSums(sums []Sum, visit func(index int, encoding [32]byte)) {
	convertToAffine(sums, func(index int, x, y field.Element) {
		encoding := [32]byte(y.Bytes())
		encoding[31] |= byte(x.IsNegative() << 7)
		visit(index, encoding)
	})
}

// convertToAffine uses Montgomery's simultaneous inversion. No z is zero, because the addition formula is complete.
func convertToAffine(sums []Sum, visit func(index int, x, y field.Element)) {
	var product, inverse field.Element
	product.One()
	for index := range sums {
		sums[index].zPrefixProduct = product
		product.Multiply(&product, &sums[index].z)
	}
	inverse.Invert(&product)
	for index := len(sums) - 1; index >= 0; index-- {
		var zInverse, x, y field.Element
		sum := &sums[index]
		zInverse.Multiply(&inverse, &sum.zPrefixProduct)
		inverse.Multiply(&inverse, &sum.z)
		visit(index, *x.Multiply(&sum.x, &zInverse), *y.Multiply(&sum.y, &zInverse))
	}
}
