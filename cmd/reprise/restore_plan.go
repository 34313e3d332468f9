package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/topology"
)

type restorePlanOptions struct {
	machines                                          clusterInitOptions
	outputDirectory, sourceTopologyPath, stopTimeText string
	sourceCredentialsDirectory, revocationsPath       string
}

func newRestorePlanCommand() *cobra.Command {
	options := &restorePlanOptions{}
	command := &cobra.Command{
		Use:   "plan BACKUP [HOST... | --machines FILE] --source-topology FILE --source-stopped-at TIME --output DIRECTORY",
		Short: "Create the topology file, the credentials and the instructions for a restore",
		Long: `Create the topology file, the credentials and the instructions for a restore, and report what the restore loses.
It reads only the manifest of BACKUP, contacts no machine, and overwrites nothing.

The new cluster has the source's settings and endpoints, and its addresses unless machines are given. Clients need new
credentials, unless --source-credentials and --revocations are given.`,
		Args: cobra.MinimumNArgs(1), RunE: options.writePlan,
	}
	flags := command.Flags()
	flags.StringVarP(&options.outputDirectory, "output", "o", "", "the empty or new `DIRECTORY` for the files")
	flags.StringVar(&options.sourceTopologyPath, "source-topology", "", "the source cluster's topology `FILE`")
	flags.StringVar(&options.stopTimeText, "source-stopped-at", "", "the `TIME` since which no node of the source runs, as in 2027-01-04T09:30:00Z, or now")
	flags.StringVar(&options.sourceCredentialsDirectory, "source-credentials", "", "the source's credentials `DIRECTORY`; its ca.crt and tokens stay valid")
	flags.StringVar(&options.revocationsPath, "revocations", "", "a `FILE` with the source's latest output of 'reprise token revocations --json'")
	options.machines.registerMachineFlags(flags)
	for _, name := range []string{"output", "source-topology", "source-stopped-at"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.MarkFlagsRequiredTogether("source-credentials", "revocations")
	return command
}

func (o *restorePlanOptions) writePlan(command *cobra.Command, arguments []string) error {
	stopTime, err := time.Parse(time.RFC3339, o.stopTimeText)
	if strings.EqualFold(o.stopTimeText, "now") {
		stopTime = time.Now()
	} else if err != nil {
		return fmt.Errorf("--source-stopped-at is %q, expected a time such as 2027-01-04T09:30:00Z, or now", o.stopTimeText)
	}
	manifest, err := backup.ReadManifest(arguments[0])
	if err != nil {
		return err
	}
	source, err := topology.Load(o.sourceTopologyPath)
	if err != nil {
		return err
	}
	plan, err := restore.NewPlan(manifest, source, stopTime)
	if err != nil {
		return err
	}
	if hosts, machines := arguments[1:], o.machines; len(hosts) > 0 || machines.machinesPath != "" {
		machines.clusterID, machines.groupCount = plan.Topology.ClusterID, len(source.Groups)
		placement, err := machines.createTopology(hosts)
		if err != nil {
			return err
		}
		plan.Topology.Groups = placement.Groups
	} else {
		o.machines.allowsSharedHosts = true // The operator has accepted this placement for the source.
	}
	if err := o.machines.writeCluster(command, o.outputDirectory, plan.Topology, 0, o.createCredentials); err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "\nThe restore is lossy: clients must repeat their writes from %s to %s.\n",
		manifest.StartTime.UTC().Format(time.RFC3339), stopTime.UTC().Format(time.RFC3339))
	if len(plan.HeldEndpoints) > 0 {
		fmt.Fprintf(output, "Requests with effects are held. Get the requests that each service has processed from %s to %s, and run:\n",
			plan.ListStartTime.Format(time.RFC3339), plan.ListEndTime.Format(time.RFC3339))
	}
	for _, name := range plan.HeldEndpoints {
		fmt.Fprintf(output, "  reprise restore release %s --processed FILE\n", quoteShellWord(name))
	}
	fmt.Fprintln(output, "Timers are stopped until:\n  reprise restore resume")
	return nil
}

func (o *restorePlanOptions) createCredentials(directory string, cluster *topology.Topology, options credentials.NodeOptions) error {
	if o.sourceCredentialsDirectory == "" {
		return credentials.Create(directory, cluster, options)
	}
	revocations, err := token.ReadRevocations(o.revocationsPath)
	if err != nil {
		return err
	}
	return credentials.Inherit(directory, cluster, options, o.sourceCredentialsDirectory, revocations)
}
