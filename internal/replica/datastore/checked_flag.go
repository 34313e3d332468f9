package datastore

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/platform"
)

var errDamagedFlag = fmt.Errorf("%w: a flag of the data cache is neither set nor clear", platform.ErrDamagedMemory)

// checkedFlag is a bool that one flipped bit cannot invert. The zero value is flagClear.
type checkedFlag uint8

const (
	flagClear checkedFlag = 0
	flagSet   checkedFlag = 0xff
)

func newCheckedFlag(isSet bool) checkedFlag {
	if isSet {
		return flagSet
	}
	return flagClear
}

// isSet panics with platform.ErrDamagedMemory if the flag is damaged.
func (f checkedFlag) isSet() bool {
	if f != flagClear && f != flagSet {
		panic(errDamagedFlag)
	}
	return f == flagSet
}
