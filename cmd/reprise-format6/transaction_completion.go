package main

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
)

const completionTimeout = 2 * time.Second

// plainWord matches the users' texts that are safe to offer to any shell.
var plainWord = regexp.MustCompile(`^[\pL\pN_.:@/+=-]+$`)

type candidateSource func(ctx context.Context, cluster *client.Client, prefix string) []string

// completeFromCluster offers nothing if the cluster does not answer.
func completeFromCluster(flags *clusterFlags, listCandidates candidateSource) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, prefix string) (candidates []string, _ cobra.ShellCompDirective) {
		completionFlags := *flags
		completionFlags.timeout = completionTimeout
		_ = completionFlags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
			candidates = listCandidates(ctx, cluster, prefix)
			return nil
		})
		slices.Sort(candidates)
		return slices.DeleteFunc(slices.Compact(candidates), func(candidate string) bool {
			return !strings.HasPrefix(candidate, prefix) || !plainWord.MatchString(candidate)
		}), cobra.ShellCompDirectiveNoFileComp
	}
}

// completeFirstArgument is completeFromCluster for the first positional argument only.
func completeFirstArgument(flags *clusterFlags, listCandidates candidateSource) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return completeFromCluster(flags, listCandidates)(command, arguments, prefix)
	}
}

// completeWords also completes the last item of a comma-separated list.
func completeWords(words ...string) cobra.CompletionFunc {
	return func(_ *cobra.Command, _ []string, prefix string) (candidates []string, _ cobra.ShellCompDirective) {
		for _, word := range words {
			if candidate := prefix[:strings.LastIndex(prefix, ",")+1] + word; strings.HasPrefix(candidate, prefix) {
				candidates = append(candidates, candidate)
			}
		}
		return candidates, cobra.ShellCompDirectiveNoFileComp
	}
}

func registerFlagCompletions(command *cobra.Command, completions map[string]cobra.CompletionFunc) {
	for name, complete := range completions {
		if err := command.RegisterFlagCompletionFunc(name, complete); err != nil {
			panic(err)
		}
	}
}

func listTransactionIDs(ctx context.Context, cluster *client.Client, prefix string) (ids []string) {
	page, _ := cluster.ListTransactions(ctx, &reprisev1.ListTransactionsRequest{Filter: &reprisev1.TransactionFilter{IdPrefix: prefix}})
	for _, transaction := range page.GetTransactions() {
		ids = append(ids, transaction.Id)
	}
	return ids
}

func listGroupNumbers(_ context.Context, cluster *client.Client, _ string) (numbers []string) {
	for _, group := range cluster.ListGroups() {
		numbers = append(numbers, strconv.Itoa(group))
	}
	return numbers
}

// newDeploymentSource returns the candidates that getNames finds in the deployments.
func newDeploymentSource(getNames func(*reprisev1.DeploymentStatus) []string) candidateSource {
	return func(ctx context.Context, cluster *client.Client, _ string) (names []string) {
		deployments, _ := cluster.ListDeployments(ctx)
		for _, deployment := range deployments {
			names = append(names, getNames(deployment)...)
		}
		return names
	}
}

var (
	listProgramNames  = newDeploymentSource((*reprisev1.DeploymentStatus).GetPrograms)
	listDeploymentIDs = newDeploymentSource(func(deployment *reprisev1.DeploymentStatus) []string { return []string{deployment.Id} })
	listChannelNames  = newDeploymentSource(func(deployment *reprisev1.DeploymentStatus) (names []string) {
		for _, group := range deployment.Groups {
			names = append(names, group.RoutedChannels...)
		}
		return names
	})
)
