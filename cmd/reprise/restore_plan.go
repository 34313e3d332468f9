package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/topology"
)

const planFileName = "plan.json"

type restorePlanOptions struct {
	machines                                          clusterInitOptions
	outputDirectory, sourceTopologyPath, stopTimeText string
	sourceCredentialsDirectory, revocationsPath       string
	cutTimeText                                       string
	isRehearsal                                       bool
}

func newRestorePlanCommand() *cobra.Command {
	options := &restorePlanOptions{}
	command := &cobra.Command{
		Use:   "plan URL|BACKUP [HOST... | --machines FILE] --source-topology FILE --source-stopped-at TIME --output DIRECTORY",
		Short: "Create the topology file, the credentials and the instructions for a restore",
		Long: `Create the topology file, the credentials and the instructions for a restore, and report what the restore loses.
It only reads the archive at URL, or the manifest of BACKUP. It contacts no node, and overwrites nothing.

The new cluster has the source's settings and endpoints, and its addresses unless machines are given. Clients need new
credentials, unless --source-credentials is given. A backup then needs --revocations too; an archive has
every acknowledged revocation, and --revocations adds to those.`,
		Args: cobra.MinimumNArgs(1), RunE: options.writePlan,
	}
	flags := command.Flags()
	flags.StringVarP(&options.outputDirectory, "output", "o", "", "the empty or new `DIRECTORY` for the files")
	flags.StringVar(&options.sourceTopologyPath, "source-topology", "", "the source cluster's topology `FILE`")
	flags.StringVar(&options.stopTimeText, "source-stopped-at", "", "the `TIME` since which no node of the source runs, as in 2027-01-04T09:30:00Z, or now")
	flags.StringVar(&options.sourceCredentialsDirectory, "source-credentials", "", "the source's credentials `DIRECTORY`; its ca.crt and tokens stay valid")
	flags.StringVar(&options.revocationsPath, "revocations", "", "a `FILE` with the source's latest output of 'reprise token revocations --json'")
	flags.StringVar(&options.cutTimeText, "time", "", "restore the archive's latest cut up to this `TIME`")
	flags.BoolVar(&options.isRehearsal, "rehearsal", false, "leave the source running; the new cluster has no archive and no endpoint with effects")
	options.machines.registerMachineFlags(flags)
	for _, name := range []string{"output", "source-topology"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.MarkFlagsOneRequired("source-stopped-at", "rehearsal")
	return command
}

// parseTimeFlag returns the zero time for an empty text.
func parseTimeFlag(name, text string) (time.Time, error) {
	if strings.EqualFold(text, "now") {
		return time.Now(), nil
	}
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil && text != "" {
		return parsed, fmt.Errorf("--%s is %q, expected a time such as 2027-01-04T09:30:00Z, or now", name, text)
	}
	return parsed, nil
}

func (o *restorePlanOptions) createPlan(ctx context.Context, location string) (*restore.Plan, error) {
	stopTime, stopTimeErr := parseTimeFlag("source-stopped-at", cmp.Or(o.stopTimeText, "now"))
	cutTime, cutTimeErr := parseTimeFlag("time", o.cutTimeText)
	source, err := topology.Load(o.sourceTopologyPath)
	if err := cmp.Or(stopTimeErr, cutTimeErr, err); err != nil {
		return nil, err
	}
	if o.revocationsPath != "" && o.sourceCredentialsDirectory == "" {
		return nil, errors.New("--revocations needs --source-credentials")
	}
	if storeurl.IsURL(location) {
		return restore.NewArchivePlan(ctx, location, source, restore.ArchiveOptions{Time: cutTime, StopTime: stopTime, IsRehearsal: o.isRehearsal})
	}
	manifest, err := backup.ReadManifest(location)
	if err != nil {
		return nil, fmt.Errorf("%w; an archive needs its URL, such as file:///DIRECTORY", err)
	} else if !cutTime.IsZero() {
		return nil, errors.New("--time needs an archive, because a backup has only one cut")
	} else if o.sourceCredentialsDirectory != "" && o.revocationsPath == "" {
		return nil, errors.New("--source-credentials needs --revocations, because a backup lacks them")
	}
	return restore.NewPlan(manifest, source, stopTime)
}

func (o *restorePlanOptions) writePlan(command *cobra.Command, arguments []string) error {
	plan, err := o.createPlan(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	if o.isRehearsal {
		plan.IsolateRehearsal()
	}
	if hosts, machines := arguments[1:], o.machines; len(hosts) > 0 || machines.machinesPath != "" {
		groups := plan.Topology.GetLayout().ListGroups()
		machines.clusterID, machines.groupCount = plan.Topology.ClusterID, len(groups)
		placement, err := machines.createTopology(hosts)
		if err != nil {
			return err
		}
		for index, group := range groups {
			plan.Topology.Groups[group].Nodes = placement.Groups[index].Nodes
		}
	} else {
		o.machines.allowsSharedHosts = true // The operator has accepted this placement for the source.
	}
	if err := plan.Topology.Validate(); err != nil {
		return fmt.Errorf("the new topology needs other machines: %w", err)
	}
	planPath := filepath.Join(o.outputDirectory, planFileName)
	err = o.machines.writeCluster(command, o.outputDirectory, plan.Topology, 0, func(directory string, cluster *topology.Topology, options credentials.NodeOptions) error {
		if err := o.createCredentials(plan.Archive, directory, cluster, options); err != nil || plan.Archive == nil {
			return err
		}
		return plan.Archive.WritePlan(planPath) // The nodes' instructions follow, and name it.
	})
	switch output := command.OutOrStdout(); {
	case err != nil:
		return err
	case o.isRehearsal:
		fmt.Fprintf(output, "\nThis rehearsal has the state of %s. It has no archive and no endpoint with effects.\n", formatCutTime(plan.CutTime))
	case plan.Archive != nil:
		printRestoreSteps(output, plan.Summary)
		if o.sourceCredentialsDirectory != "" {
			fmt.Fprintln(output, "The source's tokens stay valid. The archive may lack a 'reprise token revoke' that has failed; repeat it, or plan again with --revocations.")
		}
		fmt.Fprintf(output, "\nNothing has changed yet. Before the nodes' steps, stop the source for good:\n  reprise restore seal %s\n", quoteShellWord(planPath))
	default:
		printRestoreSteps(output, plan.Summary)
	}
	return nil
}

func formatCutTime(cutTime time.Time) string {
	return cutTime.UTC().Truncate(time.Millisecond).Format(time.RFC3339Nano)
}

func printRestoreSteps(output io.Writer, summary restore.Summary) {
	if summary.LossCause == "" {
		fmt.Fprintln(output, "\nThe restore is exact: it has every request with effects that the source has sent.")
	} else {
		fmt.Fprintf(output, "\nThe restore is lossy: %s.\n", summary.LossCause)
	}
	if summary.PredecessorID != "" {
		fmt.Fprintf(output, "The source has no such cut, so this is the state of cluster %s.\n", summary.PredecessorID)
	}
	fmt.Fprintf(output, "Clients must repeat their writes from %s.\n", formatCutTime(summary.CutTime))
	if summary.RepeatedAbortCount > 0 {
		fmt.Fprintf(output, "The source has aborted %d transactions in its last moments. They abort again at 'reprise restore resume'.\n", summary.RepeatedAbortCount)
	}
	if summary.AbortCount > 0 {
		fmt.Fprintf(output, "The source has aborted %d transactions after the cut. They neither send nor commit until 'reprise restore confirm --undo-abort'.\n",
			summary.AbortCount)
	}
	if summary.LossCause != "" {
		fmt.Fprintln(output, "No transaction sends or commits until its ID is confirmed. Before the clients repeat their writes, list every ID\n"+
			"that they have not seen abort or replaced, and run:\n"+
			"  reprise restore confirm --file FILE")
	}
	listStart := summary.ListStartTime.Format(time.RFC3339)
	if summary.MayInheritHolds {
		fmt.Fprintln(output, "The source was itself restored. Each endpoint that it has not released stays held, and needs the requests since that restore.")
		listStart = "the time that 'reprise restore status' shows for it"
	}
	if len(summary.HeldEndpoints) > 0 {
		fmt.Fprintf(output, "Requests with effects are held. Get the requests that each service has processed from %s to %s, and run:\n",
			listStart, summary.ListEndTime.Format(time.RFC3339))
	}
	for _, name := range summary.HeldEndpoints {
		fmt.Fprintf(output, "  reprise restore release %s --processed FILE\n", quoteShellWord(name))
	}
	if len(summary.HeldEndpoints) > 0 && summary.HasOrphanList {
		fmt.Fprintln(output, "'reprise restore orphans' writes that file from the archive.")
	}
	if summary.LossCause == "" {
		fmt.Fprintln(output, "Timers are stopped, and new requests with effects wait, until:\n  reprise restore resume")
	} else {
		fmt.Fprintln(output, "Timers are stopped until:\n  reprise restore resume")
	}
}

func (o *restorePlanOptions) createCredentials(source *restore.ArchiveSource, directory string, cluster *topology.Topology, options credentials.NodeOptions) error {
	if o.sourceCredentialsDirectory == "" {
		return credentials.Create(directory, cluster, options)
	}
	revocations, err := o.readRevocations(source)
	if err != nil {
		return err
	}
	return credentials.Inherit(directory, cluster, options, o.sourceCredentialsDirectory, revocations)
}

// readRevocations returns those of the file and those of the archive, because either may have one that the other lacks.
func (o *restorePlanOptions) readRevocations(source *restore.ArchiveSource) (listed []*reprisev1.RegistryEntry, err error) {
	if o.revocationsPath != "" {
		listed, err = token.ReadRevocations(o.revocationsPath)
	}
	if err != nil || source == nil {
		return listed, err
	}
	archived, err := source.InheritRevocations(o.revocationsPath != "")
	if err != nil && o.revocationsPath == "" {
		err = fmt.Errorf("%w; give --revocations, or omit --source-credentials", err)
	}
	merged := slices.SortedFunc(slices.Values(append(listed, archived...)), func(a, b *reprisev1.RegistryEntry) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Revision, a.Revision))
	})
	return slices.CompactFunc(merged, func(a, b *reprisev1.RegistryEntry) bool { return a.Name == b.Name }), err
}
