package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// warnAboutDeployments names every pause that stops transactions or starts, and the endpoints that the deployment with
// the complete ID id declares and the topology lacks. An empty id selects every deployment with a route or an open
// transaction. The caller's operation does not depend on the query, so its failure is only a warning too.
func warnAboutDeployments(ctx context.Context, command *cobra.Command, cluster *client.Client, id string) {
	deployments, err := cluster.ListDeployments(ctx)
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: cannot check for paused deployments and missing endpoints: %v\n", err)
	}
	for _, status := range deployments {
		if status.Id != id && !slices.ContainsFunc(status.Groups, runsTransactions) {
			continue
		}
		if deploy.IsPausedInAnyGroup(status) {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: deployment %.12s is paused, so its starts are refused and its transactions take no steps until 'reprise deployment resume %.12[1]s'.\n", status.Id)
		}
		if id != "" && status.Id != id {
			continue
		}
		var names []string
		for _, group := range status.Groups {
			names = append(names, group.MissingEndpoints...)
		}
		slices.Sort(names)
		if len(names) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: deployment %.12s declares the endpoints %q, which the topology lacks. "+
				"Its fetches from them wait until you add them to the topology file and reload the nodes.\n", status.Id, slices.Compact(names))
		}
	}
}

func runsTransactions(group *reprisev1.GroupDeploymentStatus) bool {
	return len(group.RoutedPrograms) > 0 || group.OpenTransactionCount > 0
}
