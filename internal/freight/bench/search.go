package bench

import "math"

// search chooses rates: it doubles or halves until it has a passing and a failing rate, then bisects.
type search struct {
	// precision is the relative distance between the two at which the search ends.
	precision float64
	// highestPassed and lowestFailed are zero while there is no such rate.
	highestPassed, lowestFailed int
}

const (
	minSearchRate = 100
	maxSearchRate = 5_000_000
)

// getNextRate records the result at rate, and returns the next rate or zero at the end.
func (s *search) getNextRate(rate int, passed bool) int {
	if passed {
		s.highestPassed = rate
	} else {
		s.lowestFailed = rate
	}
	var next int
	switch {
	case s.lowestFailed == 0:
		next = 2 * rate
	case s.highestPassed == 0:
		next = rate / 2
	case float64(s.lowestFailed) > float64(s.highestPassed)*(1+s.precision):
		next = roundToThreeDigits(s.highestPassed/2 + s.lowestFailed/2)
		if next <= s.highestPassed || next >= s.lowestFailed {
			return 0
		}
	}
	if next < minSearchRate || next > maxSearchRate {
		return 0
	}
	return next
}

func roundToThreeDigits(value int) int {
	unit := int(math.Pow10(max(int(math.Log10(float64(value)))-2, 0)))
	return (value + unit/2) / unit * unit
}

// rateList yields fixed rates, whatever the results.
type rateList struct{ remaining []int }

// getNextRate returns zero at the end.
func (l *rateList) getNextRate(int, bool) (next int) {
	if len(l.remaining) > 0 {
		next, l.remaining = l.remaining[0], l.remaining[1:]
	}
	return next
}
