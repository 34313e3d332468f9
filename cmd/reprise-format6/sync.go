package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/sqlcopy"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
)

// defaultSilenceTimeout outlasts an election, and the wait of an export for one group.
const defaultSilenceTimeout = 15 * time.Second

func newSyncCommand() *cobra.Command {
	command := newParentCommand("sync", "Copy outcomes into a database continuously")
	command.AddCommand(newSyncPostgresCommand())
	return command
}

func newSyncPostgresCommand() *cobra.Command {
	var flags clusterFlags
	var logging logFlags
	var config sqlcopy.Config
	command := &cobra.Command{
		Use: "postgres", Short: "Copy outcomes, counter changes and map changes into PostgreSQL exactly once", Args: cobra.NoArgs,
		Long: "Copy outcomes, counter changes and map changes into PostgreSQL exactly once.\n\n" +
			"The command runs until it is interrupted, and retries while either side is unavailable. It exits with 1 if a retry\n" +
			"cannot succeed. It needs the scope inspect.",
		Example:           "  reprise sync postgres --database postgres://reprise@db.example/ledger",
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := flags.validateFlags(); err != nil {
				return err
			}
			config.Logger, err = logging.newPlainLogger(command.ErrOrStderr())
			if err != nil {
				return err
			}
			config.SilenceTimeout = flags.timeout
			config.RunWithCluster = func(action func(sqlcopy.Cluster) error) error {
				return flags.runWithClient(command, func(_ context.Context, cluster *client.Client) error { return action(cluster) })
			}
			return sqlcopy.Run(command.Context(), config)
		},
	}
	options := command.Flags()
	flags.registerConnection(options)
	logging.registerFlags(options)
	options.Var(durationtext.NewFlag(&flags.timeout, defaultSilenceTimeout), "timeout", "the silence of a group after which the command connects again")
	options.StringVar(&config.DatabaseURL, "database", "", "the PostgreSQL connection `URL`; $PGHOST, $PGPASSWORD and the other variables of libpq set its defaults")
	options.StringVar(&config.Schema, "schema", "reprise", "the `NAME` of the schema, which the command creates and fills")
	options.BoolVar(&config.FromLatest, "from-latest", false, "begin a new copy with the present values instead of the retained history")
	return command
}
