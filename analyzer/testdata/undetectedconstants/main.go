package main

import "github.com/gendry-freight/reprise"

type Amounts map[string]int64

func ReturnAfterDelete(tx *reprise.Tx, amounts Amounts) (string, error) {
	missing := map[string]bool{"deposit": true}
	for name, amount := range amounts {
		delete(missing, name)
		if amount < 0 {
			if len(missing) == 0 {
				return "covered", nil
			}
			return "uncovered", nil
		}
	}
	return "", nil
}

func AssignBeforeContinue(tx *reprise.Tx, amounts Amounts) (status string, err error) {
	for _, amount := range amounts {
		if amount < 0 {
			status = "refused"
			if amount > -100 {
				continue
			}
			break
		}
		status = "accepted"
	}
	return status, nil
}

func BreakInnerLoop(tx *reprise.Tx, amounts Amounts) (status string, err error) {
	for _, amount := range amounts {
		status = "accepted"
	limits:
		for _, limit := range []int64{0, 100} {
			if amount > limit {
				status = "review"
				break limits
			}
		}
	}
	return status, nil
}

func AssignAfterFinalAssignment(tx *reprise.Tx, amounts Amounts) (status string, err error) {
	for _, amount := range amounts {
		if amount != 0 {
			status = "credit"
			if amount < 0 {
				status = "debit"
			}
			break
		}
	}
	return status, nil
}

func ReturnOrBreak(tx *reprise.Tx, amounts Amounts) (status string, err error) {
	for _, amount := range amounts {
		if amount < 0 {
			status = "refused"
			return status, nil
		}
		if amount > 0 {
			status = "review"
			break
		}
	}
	return status, nil
}

func main() {}
