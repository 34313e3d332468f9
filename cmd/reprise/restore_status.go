package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/admin/restore"
)

const defaultRestoreTimeout = time.Minute

// The states of the timer clock.
const (
	timersStopped    = "stopped"
	timersCatchingUp = "catching_up"
	timersRunning    = "running"
)

type restoreStatusOutput struct {
	BackupID   string    `json:"backup_id"`
	BackupTime time.Time `json:"backup_time"`
	// Timers and TimerLagSeconds describe the group whose timer clock lags most.
	Timers               string               `json:"timers"`
	TimerLagSeconds      float64              `json:"timer_lag_seconds"`
	OpenTransactionCount uint64               `json:"open_transaction_count"`
	UnconfirmedCount     uint64               `json:"unconfirmed_count"`
	HeldRequestCount     int                  `json:"held_request_count"`
	InDoubtCount         int                  `json:"in_doubt_count"`
	HeldIDCount          uint64               `json:"held_id_count"`
	HeldEndpoints        []heldEndpointOutput `json:"held_endpoints"`
}

type heldEndpointOutput struct {
	Name          string    `json:"name"`
	ListStartTime time.Time `json:"list_start_time"`
	IsConfigured  bool      `json:"is_configured"`
	IsReconciled  bool      `json:"is_reconciled"`
}

func newRestoreStatusOutput(statuses []*reprisev1.RestoreStatus, held []client.UnresolvedRequest) restoreStatusOutput {
	output := restoreStatusOutput{
		BackupID: statuses[0].BackupId, BackupTime: time.UnixMicro(statuses[0].BackupTimeMicros).UTC(),
		Timers: timersRunning, HeldRequestCount: len(held), HeldEndpoints: []heldEndpointOutput{},
	}
	for _, status := range statuses {
		if stopTime := time.UnixMicro(status.BackupTimeMicros).UTC(); stopTime.Before(output.BackupTime) {
			output.BackupTime = stopTime
		}
		output.OpenTransactionCount += status.OpenTransactionCount
		output.UnconfirmedCount += status.GetUnconfirmedCount()
		output.HeldIDCount = max(output.HeldIDCount, status.HeldIdCount)
		output.TimerLagSeconds = max(output.TimerLagSeconds, (time.Duration(status.TimerLagMicros) * time.Microsecond).Seconds())
		if status.ResumptionTimeMicros == 0 {
			output.Timers = timersStopped
		} else if status.TimerLagMicros > 0 && output.Timers == timersRunning {
			output.Timers = timersCatchingUp
		}
	}
	for _, request := range held {
		if request.IsInDoubt {
			output.InDoubtCount++
		}
	}
	for _, endpoint := range reconcile.ListHeldEndpoints(statuses) {
		output.HeldEndpoints = append(output.HeldEndpoints, heldEndpointOutput{
			Name: endpoint.Name, ListStartTime: restore.GetListStartTime(time.UnixMicro(endpoint.BackupTimeMicros)),
			IsConfigured: slices.Contains(statuses[0].ConfiguredEndpoints, endpoint.Name), IsReconciled: endpoint.IsReconciled,
		})
	}
	return output
}

func printRestoreStatus(ctx context.Context, command *cobra.Command, cluster *client.Client, printsJSON bool) error {
	statuses, err := cluster.GetRestoreStatus(ctx)
	if err != nil {
		return err
	}
	held, err := cluster.ListHeldRequests(ctx)
	if err != nil {
		return err
	}
	warnAboutDeployments(ctx, command, cluster, "")
	status := newRestoreStatusOutput(statuses, held)
	if printsJSON {
		return printJSON(command, status)
	}
	table := newEscapedTable(command.OutOrStdout())
	table.addRow("Backup:", status.BackupID+" of "+status.BackupTime.Format(time.RFC3339))
	switch lag := time.Duration(status.TimerLagSeconds * float64(time.Second)).Round(time.Second); status.Timers {
	case timersStopped:
		table.addRow("Timers:", "stopped until 'reprise restore resume'")
	case timersCatchingUp:
		table.addRow("Timers:", fmt.Sprintf("running at double speed for another %v", lag))
	default:
		table.addRow("Timers:", timersRunning)
	}
	table.addRow("Open transactions:", status.OpenTransactionCount)
	table.addRow("Unconfirmed:", status.UnconfirmedCount)
	table.addRow("Held requests:", fmt.Sprintf("%d, of which %d are in doubt", status.HeldRequestCount, status.InDoubtCount))
	table.addRow("Held IDs:", status.HeldIDCount)
	for _, endpoint := range status.HeldEndpoints {
		text := fmt.Sprintf("%s, whose release needs the requests since %s", endpoint.Name, endpoint.ListStartTime.Format(time.RFC3339))
		if endpoint.IsReconciled {
			text = endpoint.Name + ", until the other endpoints are released too"
		}
		if !endpoint.IsConfigured {
			text += "; it is not in the topology"
		}
		table.addRow("Held endpoint:", text)
	}
	return table.flushRows()
}

func newRestoreStatusCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "status", Short: "Show the timers and the holds of a restored cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				return printRestoreStatus(ctx, command, cluster, flags.printsJSON)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRestoreTimeout)
	return command
}

func newRestoreResumeCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "resume", Short: "Start the timers of a restored cluster", Args: cobra.NoArgs,
		Long: `Start the timers of a restored cluster, once the clients have repeated their writes. Each timer has at least half of
the time that it had left at the backup. Held requests stay held, and unconfirmed transactions unconfirmed.

Later starts need no confirmation, so a client must not repeat the start of a transaction that it has seen abort.`,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				if err := cluster.ResumeRestore(ctx); err != nil {
					return err
				}
				return printRestoreStatus(ctx, command, cluster, flags.printsJSON)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRestoreTimeout)
	return command
}
