package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
)

const defaultDeployTimeout = 2 * time.Minute

func newDeployCommand() *cobra.Command {
	var flags clusterFlags
	var migration migrationFlags
	var migrates bool
	var activation client.ActivateOptions
	command := &cobra.Command{
		Use:   "deploy DIRECTORY|EXECUTABLE",
		Short: "Deploy programs to a running cluster",
		Long: `Deploy the programs of a Go main package, or of a Linux executable, to a running cluster.

New transactions use the new deployment. Open transactions keep theirs, unless --migrate moves them.
Set GOARCH to build for nodes of another architecture.`,
		Example: "  reprise deploy ./examples/freight --address 127.0.0.1:7400\n  reprise deploy ./examples/freight --migrate --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if migration.isDryRun && !migrates {
				return errors.New("--dry-run requires --migrate")
			}
			if err := errors.Join(flags.validateFlags(), migration.validateFlags()); err != nil {
				return err
			}
			executable, err := loadProgram(command, arguments[0])
			if err != nil {
				return err
			}
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				if migrates {
					migration.activation = &activation
					return deployAndMigrate(ctx, command, cluster, executable, migration, flags)
				}
				deployment, err := uploadExecutable(ctx, command, cluster, executable, &activation)
				switch {
				case err != nil:
					return err
				case flags.printsJSON:
					return printJSON(command, deploymentOutput(deployment))
				}
				printDeployment(command, deployment)
				return nil
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultDeployTimeout)
	command.Flags().Lookup("timeout").Usage = migrationTimeoutUsage
	command.Flags().BoolVar(&migrates, "migrate", false, "then move every open transaction that replays on the new deployment to it")
	migration.registerFlags(command.Flags())
	registerActivationFlags(command, &activation)
	registerVetFlag(command)
	return command
}

func registerActivationFlags(command *cobra.Command, options *client.ActivateOptions) {
	command.Flags().BoolVar(&options.AllowFieldLoss, "allow-field-loss", false, "activate although a deployment would then run that lacks a field of a map")
}

func deployAndMigrate(ctx context.Context, command *cobra.Command, cluster *client.Client, executable []byte, migration migrationFlags, flags clusterFlags) error {
	deployment, err := uploadExecutable(ctx, command, cluster, executable, nil)
	if err != nil {
		return err
	}
	if !migration.isDryRun {
		warnAboutDeployments(ctx, command, cluster, deployment.ID)
	}
	if !flags.printsJSON {
		printDeployment(command, deployment)
	}
	return migration.runMigration(command, cluster, deployment.ID, flags)
}

// deployExecutable deploys executable to a development cluster and prints the result.
func deployExecutable(command *cobra.Command, flags clusterFlags, executable []byte) (deployment client.Deployment, err error) {
	err = flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) (err error) {
		deployment, err = uploadExecutable(ctx, command, cluster, executable, &client.ActivateOptions{AllowFieldLoss: true})
		if err == nil {
			printDeployment(command, deployment)
		}
		return err
	})
	return deployment, err
}

// uploadExecutable also activates executable, unless activation is nil.
func uploadExecutable(ctx context.Context, command *cobra.Command, cluster *client.Client, executable []byte, activation *client.ActivateOptions) (client.Deployment, error) {
	activity := "Deploying"
	if activation == nil {
		activity = "Staging"
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s %.1f MiB...\n", activity, float64(len(executable))/(1<<20))
	deployment, err := cluster.Stage(ctx, executable)
	if err == nil && activation != nil {
		deployment, err = cluster.Activate(ctx, deployment.ID, *activation)
	}
	if err != nil {
		return client.Deployment{}, fmt.Errorf("deploy: %w", err)
	}
	if activation != nil {
		warnAboutDeployments(ctx, command, cluster, deployment.ID)
	}
	return deployment, nil
}

func printDeployment(command *cobra.Command, deployment client.Deployment) {
	fmt.Fprintf(command.OutOrStdout(), "Deployment: %s\nPrograms:   %s\n", deployment.ID, strings.Join(deployment.Programs, ", "))
}
