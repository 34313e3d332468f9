package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
)

const (
	// defaultPort is where `reprise dev` listens and where other commands look for a node.
	defaultPort          = 7400
	connectTimeout       = 5 * time.Second
	defaultDeployTimeout = 2 * time.Minute
)

func newDeployCommand() *cobra.Command {
	var addresses []string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "deploy DIRECTORY|EXECUTABLE",
		Short: "Deploy programs to a running cluster",
		Long: `Deploy the programs of a Go main package, or of a Linux executable, to a running cluster.

New transactions use the new deployment. Open transactions keep the one that started them.
Set GOARCH to build for nodes of another architecture.`,
		Example: "  reprise deploy ./examples/freight --address 127.0.0.1:7400",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %v, expected a positive duration", timeout)
			}
			executable, err := loadProgram(command, arguments[0])
			if err != nil {
				return err
			}
			_, err = deployExecutable(command, addresses, executable, timeout)
			return err
		},
	}
	command.Flags().StringSliceVar(&addresses, "address", []string{"127.0.0.1:" + strconv.Itoa(defaultPort)}, "the client `HOST:PORT` of any node; repeatable")
	command.Flags().DurationVar(&timeout, "timeout", defaultDeployTimeout, "the limit for uploading and activating")
	registerVetFlag(command)
	return command
}

// deployExecutable deploys executable and prints the result.
func deployExecutable(command *cobra.Command, addresses []string, executable []byte, timeout time.Duration) (client.Deployment, error) {
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	cluster, err := client.New(connectContext, addresses)
	if err != nil {
		return client.Deployment{}, fmt.Errorf("connect to the cluster: %w", err)
	}
	defer cluster.Close()

	fmt.Fprintf(command.ErrOrStderr(), "Deploying %.1f MiB...\n", float64(len(executable))/(1<<20))
	deployment, err := cluster.Deploy(ctx, executable)
	if err != nil {
		return client.Deployment{}, fmt.Errorf("deploy: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Deployment: %s\nPrograms:   %s\n", deployment.ID, strings.Join(deployment.Programs, ", "))
	return deployment, nil
}
