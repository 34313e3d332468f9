package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

const defaultChangeTimeout = 30 * time.Second

func newDeploymentCommand() *cobra.Command {
	flags := &clusterFlags{}
	command := newParentCommand("deployment", "List, roll back, pause, migrate to and remove deployments")
	command.Long = "List and change the deployments of a running cluster. An ID may be any unique prefix."
	flags.registerFlags(command.PersistentFlags(), defaultChangeTimeout)
	command.PersistentFlags().Lookup("timeout").Usage = migrationTimeoutUsage
	var activation client.ActivateOptions
	activate := func(cluster *client.Client, ctx context.Context, id string) (client.Deployment, error) {
		return cluster.Activate(ctx, id, activation)
	}
	rollback := newChangeCommand(flags, "rollback [ID]", "Activate the previous deployment, or the named one, again", "Activated", activate)
	registerActivationFlags(rollback, &activation)
	rollback.Args = cobra.MaximumNArgs(1)
	command.AddCommand(
		newListCommand(flags), rollback, newMigrateCommand(flags),
		newChangeCommand(flags, "pause ID", "Stop the steps of a deployment's transactions and refuse new starts", "Paused", (*client.Client).PauseDeployment),
		newChangeCommand(flags, "resume ID", "End a pause", "Resumed", (*client.Client).ResumeDeployment),
		newChangeCommand(flags, "remove ID", "Delete an unused deployment and its executable", "Removed", (*client.Client).RemoveDeployment),
	)
	return command
}

type deploymentOutput struct {
	ID       string   `json:"id"`
	Programs []string `json:"programs"`
}

func newChangeCommand(flags *clusterFlags, usage, summary, result string, change func(*client.Client, context.Context, string) (client.Deployment, error)) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				deployment, err := change(cluster, ctx, strings.Join(arguments, ""))
				if err != nil {
					return fmt.Errorf("%s: %w", command.Name(), err)
				}
				if command.Name() == "rollback" {
					warnAboutDeployments(ctx, command, cluster, deployment.ID)
				}
				if flags.printsJSON {
					return printJSON(command, deploymentOutput(deployment))
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s deployment %s\n", result, deployment.ID)
				return err
			})
		},
	}
}

func newListCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Show each deployment's state and transaction counts", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				deployments, err := cluster.ListDeployments(ctx)
				if err != nil {
					return fmt.Errorf("list: %w", err)
				}
				if !flags.printsJSON {
					return printDeploymentTable(command, deployments)
				}
				return printMessageJSON(command, &reprisev1.ListDeploymentsResponse{Deployments: deployments})
			})
		},
	}
}

func printDeploymentTable(command *cobra.Command, deployments []*reprisev1.DeploymentStatus) error {
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "ID\tSTATE\tACTIVATED\tOPEN\tHELD\tPROGRAMS")
	for _, status := range deployments {
		activationTime := "never"
		if status.ActivationTimeMicros != 0 {
			activationTime = time.UnixMicro(status.ActivationTimeMicros).UTC().Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%.12s\t%s\t%s\t%d\t%d\t%s\n",
			status.Id, status.State, activationTime, status.OpenTransactionCount, status.HeldTransactionCount, strings.Join(status.Programs, ", "))
		if status.State == deploy.StatePartial {
			for _, group := range status.Groups {
				fmt.Fprintf(table, "  group %d\t%s\t\t%d\t%d\t%s\n",
					group.Group, group.State, group.OpenTransactionCount, group.HeldTransactionCount, strings.Join(group.RoutedPrograms, ", "))
			}
		}
	}
	return table.Flush()
}
