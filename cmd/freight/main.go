// Command freight generates, plays and checks freight settlement workloads. docs/freight.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/cmd/internal/versioncommand"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/burst"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// errFailureReported ends a command whose output already says why it failed.
var errFailureReported = errors.New("the run failed")

func main() {
	// This executable deploys itself, so that playing a trace needs no Go toolchain.
	if len(os.Args) > 1 && os.Args[1] == protocol.Argument {
		reprise.Serve(slices.Concat(settlement.Programs, burst.Programs)...)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	// A closed standard output must not end the process before it has removed its temporary data.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if !errors.Is(err, errFailureReported) {
		fmt.Fprintln(os.Stderr, "freight:", err)
	}
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use: "freight", Short: "Generate, play and check freight settlement workloads on a Reprise cluster",
		SilenceErrors: true, SilenceUsage: true,
	}
	root.AddCommand(newDemoCommand(), newGenerateCommand(), newPlayCommand(), newBenchCommand(), newSoakCommand(), newCheckCommand(), newFeedCommand())
	versioncommand.AddTo(root)
	return root
}
