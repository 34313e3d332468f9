package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
)

const (
	// defaultPort is where `reprise dev` listens and where other commands look for a node.
	defaultPort    = 7400
	connectTimeout = 5 * time.Second
)

// clusterFlags are the flags of a command that calls a running cluster.
type clusterFlags struct {
	addresses   []string
	credentials credentials.ClientSource
	// ignoresEnvironment is set for a cluster that the command has started itself.
	ignoresEnvironment bool
	timeout            time.Duration
	printsJSON         bool
}

func (f *clusterFlags) registerFlags(flags *pflag.FlagSet, defaultTimeout time.Duration) {
	f.registerConnection(flags)
	flags.Var(durationtext.NewFlag(&f.timeout, defaultTimeout), "timeout", "the time limit")
	flags.BoolVar(&f.printsJSON, "json", false, "print the result as JSON")
}

// registerConnection adds only the flags for the address and the credentials.
func (f *clusterFlags) registerConnection(flags *pflag.FlagSet) {
	addresses := credentials.GetEnvironmentAddresses()
	if len(addresses) == 0 {
		addresses = []string{"127.0.0.1:" + strconv.Itoa(defaultPort)}
	}
	flags.StringSliceVar(&f.addresses, "address", addresses, "the client `HOST:PORT` of any node; repeatable; $"+credentials.AddressVariable+" sets the default")
	clientflags.Register(flags, &f.credentials)
}

func (f clusterFlags) validateFlags() error {
	if f.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	}
	return nil
}

// runWithClient connects to the cluster and calls action with a context that ends at the timeout.
func (f clusterFlags) runWithClient(command *cobra.Command, action func(context.Context, *client.Client) error) error {
	if err := f.validateFlags(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	if !f.ignoresEnvironment {
		f.credentials = f.credentials.ApplyEnvironment()
	}
	cluster, err := client.New(connectContext, f.addresses, clientflags.GetOptions(f.credentials)...)
	if errors.Is(err, client.ErrUnauthenticated) {
		return fmt.Errorf("connect to the cluster: %w; see --ca and --token-file", err)
	}
	if err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	defer cluster.Close()
	return action(ctx, cluster)
}
