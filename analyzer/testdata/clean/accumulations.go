package main

import (
	"slices"

	"github.com/gendry-freight/reprise"
)

type total struct {
	value float64
	count int64
	parts map[string]*total
}

func (t *total) addValue(value float64)             { t.value += value }
func (t *total) addCount(count int64)               { t.count += count }
func (t *total) addPart(name string, value float64) { t.parts[name].addValue(value) }
func (t *total) resetValue()                        { t.value = 0 }

func (t *total) addToAlias(name string, value float64) {
	part := t.parts[name]
	part.value += value
}

func (t *total) addFuel(name string, value float64) {
	if name != "fuel" {
		return
	}
	t.value += value
}

func (t *total) addTax(net float64) float64 {
	t.value = net
	t.value *= 1.19
	return t.value
}

type lane struct{ origin, destination string }

func accumulateInAnyOrder(_ *reprise.Tx, amounts map[string]float64, rates map[lane]float64, sum *total) {
	results, groups, matrix := map[string]float64{}, map[string][]string{}, map[string]map[string]float64{}
	var scratch, calculator, fuel, toll, flat, count, parts, aliased total
	for name, amount := range amounts {
		count.addCount(int64(amount))
		flat.addValue(1.5)
		parts.addPart(name, amount)
		aliased.addToAlias(name, amount)
		fuel.addFuel(name, amount)
		scratch.resetValue()
		scratch.addValue(amount)
		results[name[len("port-"):]] += scratch.value + calculator.addTax(amount)
		part := sum.parts[name]
		part.value += amount
		groups[name[:1]] = append(groups[name[:1]], name)
	}
	for _, group := range groups {
		slices.Sort(group)
	}
	for name, amount := range amounts {
		if name == "toll" {
			toll.addValue(amount)
		}
	}
	for key, rate := range rates {
		pointer := &count
		pointer.count += int64(rate)
		matrix[key.origin][key.destination] += rate
	}
}

func normalizeGroups(groups map[string][]string) {
	for _, group := range groups {
		slices.Sort(group)
	}
}

func groupByOrigin(rates map[lane]float64) map[string][]string {
	groups := map[string][]string{}
	for key := range rates {
		groups[key.origin] = append(groups[key.origin], key.destination)
	}
	return groups
}

func sortInOtherFunctions(_ *reprise.Tx, rates map[lane]float64) {
	groups := groupByOrigin(rates)
	for key := range rates {
		groups[key.destination] = append(groups[key.destination], key.origin)
	}
	normalizeGroups(groups)
}

func (t *total) countEntry(cents int64) {
	t.value += 1
	t.count += cents
}

func addConstantThroughMethod(_ *reprise.Tx, amounts map[string]int64) (sum total) {
	for _, cents := range amounts {
		sum.countEntry(cents)
	}
	return sum
}
