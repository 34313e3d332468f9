package bench

import "testing"

func TestSearchEndsWithinPrecisionOfCapacity(t *testing.T) {
	for _, capacity := range []int{0, 200, 3333, 10_000, 47_000, 161_000} {
		for _, precision := range []float64{0.05, 1e-9} {
			rates, trialCount := search{precision: precision}, 0
			for rate := 10_000; rate != 0; rate = rates.getNextRate(rate, rate <= capacity) {
				trialCount++
				if trialCount > 16 {
					t.Fatalf("capacity %d: the search does not end", capacity)
				}
			}
			if found := rates.highestPassed; found > capacity || float64(found)*1.05 < float64(capacity) {
				t.Errorf("capacity %d: the search found %d", capacity, found)
			}
		}
	}
}

func TestRateListContinuesAfterFailedTrial(t *testing.T) {
	rates := rateList{[]int{45_000, 30_000}}
	for _, expected := range []int{45_000, 30_000, 0} {
		if actual := rates.getNextRate(60_000, false); actual != expected {
			t.Errorf("the next rate is %d, expected %d", actual, expected)
		}
	}
}
