package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/node/console"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const exitCheckInterval = 500 * time.Millisecond

type devOptions struct {
	cluster   localcluster.Config
	endpoints endpointFlags
}

func newDevCommand() *cobra.Command {
	options := &devOptions{cluster: localcluster.Config{DisableFaultInjection: true}}
	command := &cobra.Command{
		Use:   "dev [PROGRAM_DIRECTORY]",
		Short: "Run a local cluster and deploy a program to it",
		Long: `Run a cluster of five node processes per group on loopback ports, build and deploy the Go main
package in PROGRAM_DIRECTORY, and serve until Ctrl-C. The nodes end with this command.`,
		Example: "  reprise dev ./examples/freight --groups 2 --endpoint fuel-price=http://127.0.0.1:8080/quote",
		Args:    cobra.MaximumNArgs(1),
		RunE:    options.runCluster,
	}
	flags := command.Flags()
	flags.IntVar(&options.cluster.GroupCount, "groups", 0, "the number of groups (default: 1, or that of the cluster in --data-dir)")
	flags.StringVar(&options.cluster.Directory, "data-dir", "", "keep data and logs in `DIRECTORY` (default: a temporary one that is removed)")
	flags.IntVar(&options.cluster.PreferredClientPort, "port", defaultPort, "the first node's client port; if it is 0 or in use, any free port")
	flags.BoolVar(&options.cluster.Secure, "secure", false, "create credentials, and require TLS and tokens")
	options.endpoints.registerFlags(flags)
	registerVetFlag(command)
	return command
}

func (o *devOptions) runCluster(command *cobra.Command, arguments []string) (err error) {
	config := o.cluster
	if config.PreferredClientPort < 0 || config.PreferredClientPort > math.MaxUint16 {
		return fmt.Errorf("--port is %d, expected 0 to %d", config.PreferredClientPort, math.MaxUint16)
	}
	config.Endpoints, err = o.endpoints.parseEndpoints()
	if err != nil {
		return err
	}
	config.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	// Building first reports a compile error before any node starts.
	var executable []byte
	if len(arguments) > 0 {
		executable, err = loadProgram(command, arguments[0])
		if err != nil {
			return err
		}
	}
	if config.Directory == "" {
		config.Directory, err = os.MkdirTemp("", "reprise-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
	}

	fmt.Fprintf(command.ErrOrStderr(), "Starting nodes in %s...\n", config.Directory)
	cluster, err := localcluster.Start(command.Context(), config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	addresses := cluster.GetClientAddresses()
	program := "PROGRAM"
	if node.NeedsBridge(cluster.GetPaths(platform.NodeID{}).DataDirectory) {
		fmt.Fprintf(command.ErrOrStderr(), "The data is from an earlier release, so nothing is deployed. Run 'reprise cluster upgrade --to %d --address %s' first.\n",
			formatversion.Latest, addresses[0])
	} else if executable != nil {
		flags := clusterFlags{addresses: addresses, credentials: cluster.GetCredentials(), ignoresEnvironment: true, timeout: defaultDeployTimeout}
		deployment, err := deployExecutable(command, flags, executable)
		if err != nil {
			return err
		}
		if len(deployment.Programs) == 1 {
			program = deployment.Programs[0]
		}
	}
	var exports, curlFlags string
	if config.Secure {
		exports = fmt.Sprintf("\nSelect the credentials:\n  export %s=%q %s=%q\n", credentials.CAVariable, cluster.GetCredentials().CAFile,
			credentials.TokenFileVariable, filepath.Join(cluster.GetCredentialsDirectory(), credentials.AdministratorTokenFileName))
		curlFlags = fmt.Sprintf(` --cacert "$%s" --oauth2-bearer "$(cat "$%s")"`, credentials.CAVariable, credentials.TokenFileVariable)
	}
	fmt.Fprintf(command.OutOrStdout(), `Nodes:      %[1]d
Address:    %[2]s
Console:    %[6]s%[9]s
%[7]s
Start a transaction with your program's input, then wait for its outcome:
  curl %[6]s%[3]s%[8]s -H 'Content-Type: application/json' \
    -d '{"id": "t-1", "program": "%[5]s", "input": {}}'
  curl %[6]s%[4]s%[8]s -H 'Content-Type: application/json' -d '{"id": "t-1"}'

Deploy again with 'reprise deploy DIRECTORY --address %[2]s'. Press Ctrl-C to stop.
`, len(addresses), addresses[0], reprisev1connect.RepriseServiceStartProcedure, reprisev1connect.RepriseServiceWaitProcedure, program,
		cluster.GetBaseURL(platform.NodeID{}), exports, curlFlags, console.Path)
	return reportExits(command, cluster)
}

// reportExits prints each node that exits, until the command is interrupted or no node is left. The
// cluster keeps running meanwhile, so that a user can kill a node to watch a failover.
func reportExits(command *cobra.Command, cluster *localcluster.Cluster) error {
	for reportedCount := 0; reportedCount < len(cluster.GetClientAddresses()); {
		// Ctrl-C also reaches the nodes. Waiting after the sample keeps their exits from being reported.
		exits := cluster.GetUnexpectedExits()
		if !contexttime.Sleep(command.Context(), exitCheckInterval) {
			return nil
		}
		for _, exit := range exits[reportedCount:] {
			fmt.Fprintln(command.ErrOrStderr(), "reprise:", exit)
		}
		reportedCount = len(exits)
	}
	return errors.New("every node has exited")
}
