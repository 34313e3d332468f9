package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func newDemoCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use: "demo", Short: "Settle contracts on a local cluster, kill a leader on the way, and check the result", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			workload := generator.NewOptions()
			workload.Rate, workload.Duration, workload.Suspended, workload.LoadRate, workload.Shippers = 300, 10*time.Second, 900, 1800, 500
			workload.Carriers = 100
			workload.Events = []trace.Event{
				{At: 4 * trace.Second, Operation: trace.OperationFault, Fault: &trace.Fault{Action: trace.ActionKill, Leader: true}},
				{At: 8 * trace.Second, Operation: trace.OperationFault, Fault: &trace.Fault{Action: trace.ActionRecover}},
			}
			options := runner.Options{GroupCount: defaultGroupCount, Log: command.OutOrStdout()}
			options.Logf("Settling %d freight contracts per second for %v. The leader of group 0 is killed on the way.", workload.Rate, workload.Duration)
			return playTrace(command, options, runner.RunConfig{
				Source: generator.NewSource(workload), DrainTimeout: defaultDrainTimeout, OutputDirectory: outputDirectory,
				// The demo checks an installation, also on a busy machine, and its check holds whenever the leader dies.
				MaxFaultDelay: 60 * trace.Second,
			})
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "keep the output files in this `directory`")
	return command
}
