package durationtext

import (
	"fmt"
	"time"
)

// Flag is a flag.Value and a pflag.Value with the syntax of Parse.
type Flag time.Duration

// NewFlag stores defaultValue in target, and returns a Flag that sets target.
func NewFlag(target *time.Duration, defaultValue time.Duration) *Flag {
	*target = defaultValue
	return (*Flag)(target)
}

// Set implements flag.Value.
func (f *Flag) Set(text string) error {
	duration, err := Parse(text)
	if err == nil {
		*f = Flag(duration)
	}
	return err
}

// String returns the text for a command's help. Files need time.Duration.String, because earlier releases read no days.
func (f *Flag) String() string {
	switch duration := time.Duration(*f); {
	case duration == 0:
		return "0" // pflag omits this default from the help.
	case duration%dayDuration == 0:
		return fmt.Sprintf("%dd", duration/dayDuration)
	default:
		return duration.String()
	}
}

// Type implements pflag.Value.
func (*Flag) Type() string { return "duration" }
