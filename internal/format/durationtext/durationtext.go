// Package durationtext parses the durations that users type in files and flags.
package durationtext

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

const (
	hoursPerDay = 24
	dayDuration = hoursPerDay * time.Hour
)

var (
	// dayPattern captures the sign, the day count and the smaller units.
	dayPattern = regexp.MustCompile(`^([+-]?)([0-9.]+)d([0-9.].*[a-z])?$`)
	// ambiguousUnitPattern matches the unit M, which other tools read as months.
	ambiguousUnitPattern = regexp.MustCompile(`[0-9.]M([0-9.]|$)`)
)

// Parse is time.ParseDuration with an optional leading number of days of 24 hours, as in "30d" or "1d12h".
// It ignores the letter case of every unit but "m".
func Parse(text string) (time.Duration, error) {
	if ambiguousUnitPattern.MatchString(text) {
		return 0, fmt.Errorf("duration %q has the ambiguous unit M, expected m for minutes or d for days", text)
	}
	duration, err := parseLowercase(strings.ToLower(text))
	if err != nil {
		return 0, fmt.Errorf("invalid duration %q, expected a value such as 250ms, 90m, 30d or 1d12h, below 292 years", text)
	}
	return duration, nil
}

func parseLowercase(text string) (time.Duration, error) {
	match := dayPattern.FindStringSubmatch(text)
	if match == nil {
		return time.ParseDuration(text)
	}
	daysAsHours, dayErr := time.ParseDuration(match[2] + "h")
	remainder, remainderErr := time.ParseDuration("0h" + match[3])
	if err := errors.Join(dayErr, remainderErr); err != nil {
		return 0, err
	}
	if daysAsHours > (math.MaxInt64-remainder)/hoursPerDay {
		return 0, errors.New("the duration overflows int64")
	}
	duration := daysAsHours*hoursPerDay + remainder
	if match[1] == "-" {
		return -duration, nil
	}
	return duration, nil
}
