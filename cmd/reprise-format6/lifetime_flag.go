package main

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
)

// lifetimeValue is a pflag.Value for a positive duration.
type lifetimeValue struct{ *durationtext.Flag }

func (v lifetimeValue) Set(text string) error {
	err := v.Flag.Set(text)
	if err == nil && *v.Flag <= 0 {
		return errors.New("expected a positive duration such as 90d or 12h")
	}
	return err
}
