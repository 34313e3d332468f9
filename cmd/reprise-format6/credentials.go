package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const defaultCredentialsDirectory = "credentials"

// credentialsOptions holds the flags of the subcommands of `reprise credentials`.
type credentialsOptions struct {
	topologyPath, directory string
	nodes                   credentials.NodeOptions
}

func addCredentialCommands(root *cobra.Command) {
	options := &credentialsOptions{nodes: credentials.NodeOptions{Lifetime: credentials.DefaultNodeLifetime}}
	command := newParentCommand("credentials", "Create and renew a cluster's certificates and keys")
	create := &cobra.Command{
		Use:   "create --topology FILE",
		Short: "Create the authority, a certificate for each node, the token key and a first token",
		Long: `Create the credentials of a cluster in a directory that is absent or empty.

Copy nodes/GROUP-SLOT to that node's machine, and keep ca.key and token.key off the nodes.`,
		Args: cobra.NoArgs, RunE: options.runCreate,
	}
	renew := &cobra.Command{
		Use:   "renew --topology FILE [GROUP/SLOT]...",
		Short: "Issue new certificates for all nodes, or for the named ones",
		Long:  "Issue new keys and certificates. Copy each node.pem to its machine; a running node uses it within seconds.",
		RunE:  options.runRenew,
	}
	for _, subcommand := range []*cobra.Command{create, renew} {
		flags := subcommand.Flags()
		flags.StringVar(&options.topologyPath, "topology", "", "the cluster's topology `FILE`")
		flags.StringVar(&options.directory, "credentials", defaultCredentialsDirectory, "the cluster's credentials `DIRECTORY`")
		flags.StringSliceVar(&options.nodes.Hosts, "host", nil, "a further `NAME` or IP address under which curl and browsers reach the nodes; repeatable")
		flags.Var(lifetimeValue{(*durationtext.Flag)(&options.nodes.Lifetime)}, "lifetime", "how long the nodes' certificates are valid, as in 90d or 12h")
		cobra.CheckErr(subcommand.MarkFlagRequired("topology"))
		command.AddCommand(subcommand)
	}
	root.AddCommand(command, newTokenCommand())
}

func (o *credentialsOptions) runCreate(command *cobra.Command, _ []string) error {
	cluster, err := topology.Load(o.topologyPath)
	if err != nil {
		return err
	}
	if err := credentials.Create(o.directory, cluster, o.nodes); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), `Created the credentials of cluster %s, with %d node certificates that expire on %s.

Copy each node's directory, such as %s, to its machine and pass it to 'reprise node --credentials'.
Keep ca.key and token.key off the nodes. To administer the cluster:
  export %s=%s %s=%s
`, cluster.ClusterID, len(cluster.ListNodeIDs()), time.Now().Add(o.nodes.Lifetime).Format(time.DateOnly),
		credentials.GetNodeDirectory(o.directory, platform.NodeID{}),
		credentials.CAVariable, filepath.Join(o.directory, credentials.CAFileName),
		credentials.TokenFileVariable, filepath.Join(o.directory, credentials.AdministratorTokenFileName))
	return nil
}

func (o *credentialsOptions) runRenew(command *cobra.Command, names []string) error {
	cluster, err := topology.Load(o.topologyPath)
	if err != nil {
		return err
	}
	var ids []platform.NodeID
	for _, name := range names {
		id, err := cluster.ParseNodeID(name)
		if err != nil {
			return err
		}
		ids = append(ids, id)
	}
	if len(names) == 0 {
		ids = cluster.ListNodeIDs()
	}
	if err := credentials.IssueNodes(o.directory, cluster, ids, o.nodes); err != nil {
		return err
	}
	for _, id := range ids {
		fmt.Fprintf(command.OutOrStdout(), "Renewed %s until %s.\n", credentials.GetNodeDirectory(o.directory, id), time.Now().Add(o.nodes.Lifetime).Format(time.DateOnly))
	}
	return nil
}
