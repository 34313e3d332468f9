package main

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

const dayDuration = 24 * time.Hour

// lifetimeValue is a pflag.Value for a positive duration that may also be a number of days, as in "90d".
type lifetimeValue time.Duration

func (v *lifetimeValue) Set(text string) error {
	dayText, isDays := strings.CutSuffix(strings.ToLower(text), "d")
	duration, err := time.ParseDuration(dayText)
	if isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(dayText, 10, 16)
		duration = time.Duration(dayCount) * dayDuration
	}
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 90d or 12h")
	}
	*v = lifetimeValue(duration)
	return nil
}

func (v *lifetimeValue) String() string {
	if duration := time.Duration(*v); duration%dayDuration != 0 {
		return duration.String()
	}
	return strconv.Itoa(int(time.Duration(*v)/dayDuration)) + "d"
}

func (*lifetimeValue) Type() string { return "duration" }
