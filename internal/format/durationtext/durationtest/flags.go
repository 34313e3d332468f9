// Package durationtest checks the duration flags of a command tree.
package durationtest

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// RequireFlagsAcceptDays fails unless every duration flag of root and of its subcommands accepts days.
func RequireFlagsAcceptDays(t *testing.T, root *cobra.Command) {
	flagCount := 0
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "duration" {
				return
			}
			flagCount++
			if err := flag.Value.Set("1d12h"); err != nil || flag.Value.String() != "36h0m0s" {
				t.Errorf("%s --%s=1d12h is %v with error %v, expected 36h0m0s", commands[0].CommandPath(), flag.Name, flag.Value, err)
			}
		})
	}
	if flagCount == 0 {
		t.Errorf("%s has no duration flag", root.Name())
	}
}
