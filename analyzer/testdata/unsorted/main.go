package main

import "github.com/gendry-freight/reprise"

var notices = reprise.NewChannel[string]("notices")

func sendByInitial(tx *reprise.Tx, amounts map[string]float64) {
	for name := range amounts {
		notices.Key(name[:1]).Send(tx, name)
	}
}

func groupByInitial(tx *reprise.Tx, amounts map[string]float64) map[string][]string {
	groups := map[string][]string{}
	for name := range amounts {
		groups[name[:1]] = append(groups[name[:1]], name)
	}
	return groups
}

type latest struct{ value float64 }

func (l *latest) setValue(value float64) { l.value = value }

func overwriteThroughMethod(tx *reprise.Tx, amounts map[string]float64) (last latest) {
	for _, amount := range amounts {
		last.setValue(amount)
	}
	return last
}

func overwriteByInitial(tx *reprise.Tx, amounts map[string]float64, names map[string]string) {
	for name := range amounts {
		names[name[:1]] = name
	}
}

func setTwoFlags(tx *reprise.Tx, legs map[string]string) ([]bool, error) {
	isLate, isDamaged := false, false
	for _, state := range legs {
		if state == "late" {
			isLate = true
		}
		if state == "damaged" {
			isDamaged = true
			break
		}
	}
	return []bool{isLate, isDamaged}, nil
}

func main() {}
