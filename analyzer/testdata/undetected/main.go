package main

import "github.com/gendry-freight/reprise"

func groupByInitial(tx *reprise.Tx, amounts map[string]float64) map[string][]string {
	groups := map[string][]string{}
	for name := range amounts {
		groups[name[:1]] = append(groups[name[:1]], name)
	}
	return groups
}

type total struct{ value float64 }

func (t *total) addValue(value float64) { t.value += value }

func sumThroughMethod(tx *reprise.Tx, amounts map[string]float64) (sum total) {
	for _, amount := range amounts {
		sum.addValue(amount)
	}
	return sum
}

func sumThroughPointer(tx *reprise.Tx, amounts map[string]float64) (sum total) {
	for _, amount := range amounts {
		pointer := &sum
		pointer.value += amount
	}
	return sum
}

func main() {}
