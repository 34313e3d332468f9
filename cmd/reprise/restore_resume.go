package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
)

const (
	defaultRestoreTimeout = time.Minute
	maxPrintedOverdueIDs  = 10
	// progressCheckInterval allows for the step, the commit and the messages between groups that follow a reply.
	progressCheckInterval = time.Second
)

// The values of restoredGroup.State.
const (
	statePaused     = "paused"
	stateTimersHeld = "timers_held"
	stateRunning    = "running"
)

// The values of --uncertain-keys and --endpoint-requests. --non-idempotent-requests takes the first two, and
// --idempotent-requests the last two.
const (
	requestsUnknown = "unknown"
	requestsSend    = "send"
	requestsHold    = "hold"
)

// uncertainKeyPolicies is indexed by reprisev1.UncertainKeyPolicy.
var uncertainKeyPolicies = []string{"", requestsSend, requestsUnknown, requestsHold}

func formatKeyPolicy(policy reprisev1.UncertainKeyPolicy) string {
	if policy < 0 || int(policy) >= len(uncertainKeyPolicies) {
		return policy.String()
	}
	return uncertainKeyPolicies[policy]
}

func parseKeyPolicy(flagName, text string) (reprisev1.UncertainKeyPolicy, error) {
	index := slices.Index(uncertainKeyPolicies, strings.ToLower(text))
	if index <= 0 {
		return 0, fmt.Errorf("%s is %q, expected %s, %s or %s", flagName, text, requestsHold, requestsUnknown, requestsSend)
	}
	return reprisev1.UncertainKeyPolicy(index), nil
}

type restoreStatusOutput struct {
	BackupID                string          `json:"backup_id"`
	OverdueTransactionCount uint64          `json:"overdue_transaction_count"`
	OverdueTimeoutCount     uint64          `json:"overdue_timeout_count"`
	OverdueMessageCount     uint64          `json:"overdue_message_count"`
	OverdueActiveCount      uint64          `json:"overdue_active_count"`
	HeldRequestCount        uint64          `json:"held_request_count"`
	DelayedTransactionCount uint64          `json:"delayed_transaction_count"`
	HasUncertainKeys        bool            `json:"has_uncertain_keys"`
	IdempotentEndpoints     []string        `json:"idempotent_endpoints"`
	NonIdempotentEndpoints  []string        `json:"non_idempotent_endpoints"`
	KeyRetentionEndpoints   []string        `json:"key_retention_endpoints"`
	Groups                  []restoredGroup `json:"groups"`
}

type restoredGroup struct {
	Group                   uint32    `json:"group"`
	State                   string    `json:"state"`
	BackupTime              time.Time `json:"backup_time"`
	OpenTransactionCount    uint64    `json:"open_transaction_count"`
	OverdueTransactionCount uint64    `json:"overdue_transaction_count"`
	OverdueTransactionIDs   []string  `json:"overdue_transaction_ids"`
	OverdueTimeoutCount     uint64    `json:"overdue_timeout_count"`
	OverdueTimeoutIDs       []string  `json:"overdue_timeout_ids"`
	OverdueMessageCount     uint64    `json:"overdue_message_count"`
	FormatVersion           uint32    `json:"format_version"`
	// NonIdempotentRequests is the decision in effect. It is empty while the group is paused, and if the leader may
	// run a release that does not report it.
	NonIdempotentRequests string `json:"non_idempotent_requests"`
	// UncertainKeys is empty until the operator decides.
	UncertainKeys string `json:"uncertain_keys"`
	// EndpointRequests has the values of --endpoint-requests that are in effect, as ENDPOINT=POLICY.
	EndpointRequests []string `json:"endpoint_requests"`
}

func (g restoredGroup) mayHoldRequests() bool {
	holdsEndpoint := slices.ContainsFunc(g.EndpointRequests, func(text string) bool { return strings.HasSuffix(text, "="+requestsHold) })
	return (g.UncertainKeys == "" || g.UncertainKeys == requestsHold || holdsEndpoint)
}

// getEndpointPolicy returns an empty string if endpoint has no policy.
func (g restoredGroup) getEndpointPolicy(endpoint string) string {
	for _, text := range g.EndpointRequests {
		if policy, isMatch := strings.CutPrefix(text, endpoint+"="); isMatch {
			return policy
		}
	}
	return ""
}

// checkRestored returns an error unless every group was restored.
func checkRestored(statuses []*reprisev1.RestoreStatus) error {
	var groups []uint32
	for _, status := range statuses {
		if status.BackupId == "" {
			groups = append(groups, status.Group)
		}
	}
	switch len(groups) {
	case 0:
		return nil
	case len(statuses):
		return errors.New("the cluster was not restored from a backup")
	}
	return fmt.Errorf("the groups %v were not restored from the backup, but the others were; stop all nodes, empty their data directories, and run 'reprise restore node' for each", groups)
}

func getRestoreStatus(ctx context.Context, cluster *client.Client) (restoreStatusOutput, error) {
	statuses, err := cluster.GetRestoreStatus(ctx)
	if err == nil {
		err = checkRestored(statuses)
	}
	return newRestoreStatusOutput(statuses), err
}

func newRestoreStatusOutput(statuses []*reprisev1.RestoreStatus) restoreStatusOutput {
	output := restoreStatusOutput{IdempotentEndpoints: []string{}, NonIdempotentEndpoints: []string{}, KeyRetentionEndpoints: []string{}}
	for _, status := range statuses {
		group := restoredGroup{
			Group: status.Group, State: stateRunning, BackupTime: time.UnixMicro(status.BackupTimeMicros).UTC(), OpenTransactionCount: status.OpenTransactionCount,
			OverdueTransactionCount: status.OverdueTransactionCount, OverdueTransactionIDs: append([]string{}, status.OverdueTransactionIds...),
			OverdueTimeoutCount: status.OverdueTimeoutCount,
			OverdueTimeoutIDs:   append([]string{}, status.OverdueTimeoutIds...),
			OverdueMessageCount: status.OverdueMessageCount, FormatVersion: status.FormatVersion,
		}
		if status.IsPaused {
			group.State = statePaused
		} else if status.HoldsTimers {
			group.State = stateTimersHeld
		}
		if status.RepeatsRequests {
			group.NonIdempotentRequests = requestsSend
		} else if !status.IsPaused {
			group.NonIdempotentRequests = requestsUnknown
		}
		group.UncertainKeys, group.EndpointRequests = formatKeyPolicy(status.UncertainKeyPolicy), []string{}
		for _, decision := range status.EndpointPolicies {
			group.EndpointRequests = append(group.EndpointRequests, decision.Endpoint+"="+formatKeyPolicy(decision.Policy))
		}
		output.HasUncertainKeys = output.HasUncertainKeys || status.HasUncertainKeys
		output.OverdueActiveCount += status.OverdueActiveCount
		output.HeldRequestCount += status.HeldRequestCount
		output.DelayedTransactionCount += status.DelayedTransactionCount
		output.BackupID, output.Groups = status.BackupId, append(output.Groups, group)
		output.OverdueTransactionCount += status.OverdueTransactionCount
		output.OverdueTimeoutCount += status.OverdueTimeoutCount
		output.OverdueMessageCount += status.OverdueMessageCount
		output.IdempotentEndpoints = append(output.IdempotentEndpoints, status.IdempotentEndpoints...)
		output.NonIdempotentEndpoints = append(output.NonIdempotentEndpoints, status.NonIdempotentEndpoints...)
		output.KeyRetentionEndpoints = append(output.KeyRetentionEndpoints, status.KeyRetentionEndpoints...)
	}
	slices.Sort(output.IdempotentEndpoints)
	output.IdempotentEndpoints = slices.Compact(output.IdempotentEndpoints)
	slices.Sort(output.NonIdempotentEndpoints)
	output.NonIdempotentEndpoints = slices.Compact(output.NonIdempotentEndpoints)
	slices.Sort(output.KeyRetentionEndpoints)
	output.KeyRetentionEndpoints = slices.Compact(output.KeyRetentionEndpoints)
	if output.HeldRequestCount > 0 || output.DelayedTransactionCount > 0 {
		// An overdue transaction of any group may wait for the lock or the message of one whose request is or was held.
		output.OverdueActiveCount = output.countOverdueTransactions()
	}
	return output
}

func (s restoreStatusOutput) listMissingHeldEndpoints() (endpoints []string) {
	configuredEndpoints := slices.Concat(s.IdempotentEndpoints, s.NonIdempotentEndpoints)
	for _, group := range s.Groups {
		for _, text := range group.EndpointRequests {
			if endpoint, isHeld := strings.CutSuffix(text, "="+requestsHold); isHeld && !slices.Contains(configuredEndpoints, endpoint) {
				endpoints = append(endpoints, endpoint)
			}
		}
	}
	slices.Sort(endpoints)
	return slices.Compact(endpoints)
}

func (s restoreStatusOutput) countOverdueTransactions() uint64 {
	return s.OverdueTransactionCount + s.OverdueTimeoutCount
}

func (s restoreStatusOutput) countOpenTransactions() (count uint64) {
	for _, group := range s.Groups {
		count += group.OpenTransactionCount
	}
	return count
}

// hasOverdueTransactionsAfterHold reports whether a transaction may be overdue only because a request was held.
func (s restoreStatusOutput) hasOverdueTransactionsAfterHold() bool {
	hasEndpointPolicy := slices.ContainsFunc(s.Groups, func(group restoredGroup) bool { return len(group.EndpointRequests) > 0 })
	return s.countOverdueTransactions() > 0 && (s.HasUncertainKeys || hasEndpointPolicy)
}

// compareWithEarlier counts all overdue transactions as active if fewer are open or overdue than in earlier, because a
// lock release or a message may then be in flight.
func (s *restoreStatusOutput) compareWithEarlier(earlier restoreStatusOutput) {
	if s.countOpenTransactions() < earlier.countOpenTransactions() || s.countOverdueTransactions() < earlier.countOverdueTransactions() {
		s.OverdueActiveCount = s.countOverdueTransactions()
	}
}

func printRestoreStatus(ctx context.Context, command *cobra.Command, cluster *client.Client, printsJSON bool) error {
	status, err := getRestoreStatus(ctx, cluster)
	if err != nil {
		return err
	}
	if printsJSON {
		return printJSON(command, status)
	}
	table := newTable(command.OutOrStdout())
	fmt.Fprintf(table, "Restored from backup %s.\n\n", status.BackupID)
	fmt.Fprintln(table, "GROUP\tSTATE\tBACKUP TIME\tOPEN\tPAST DEADLINE\tPAST TIMEOUT\tPAST TTL\tREQUESTS\tUNCERTAIN KEYS")
	for _, group := range status.Groups {
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\n", group.Group, group.State,
			group.BackupTime.Format(time.RFC3339), group.OpenTransactionCount,
			group.OverdueTransactionCount, group.OverdueTimeoutCount, group.OverdueMessageCount,
			cmp.Or(group.NonIdempotentRequests, "-"),
			strings.Join(append([]string{cmp.Or(group.UncertainKeys, "-")}, group.EndpointRequests...), " "))
	}
	explainOverdueTimers(table, status)
	if status.HeldRequestCount > 0 {
		fmt.Fprintf(table, "\nHeld requests: %d. The source cluster may have sent them under other idempotency keys. "+
			"They wait for 'reprise restore resume' with unknown or send in --uncertain-keys or --endpoint-requests.\n", status.HeldRequestCount)
	}
	for _, endpoint := range status.listMissingHeldEndpoints() {
		fmt.Fprintf(table, "\nThe topology lacks the held endpoint %q. If you add it as idempotent, the requests of restored "+
			"transactions wait for 'reprise restore resume --endpoint-requests=%[1]s=POLICY'.\n", endpoint)
	}
	if slices.ContainsFunc(status.Groups, restoredGroup.mayHoldRequests) {
		fmt.Fprint(table, "\nFurther requests of restored transactions can be held for as long as those are open. "+
			"That raises the alarm 'restore'; see \"Uncertain keys\" in docs/backup.md.\n")
	}
	return table.Flush()
}

func explainOverdueTimers(output io.Writer, status restoreStatusOutput) {
	var deadlineIDs, timeoutIDs []string
	for _, group := range status.Groups {
		deadlineIDs = append(deadlineIDs, group.OverdueTransactionIDs...)
		timeoutIDs = append(timeoutIDs, group.OverdueTimeoutIDs...)
	}
	if len(deadlineIDs) > 0 {
		fmt.Fprintf(output, "\nTransactions past their deadline: %d, among them %q. They abort when the timers run.\n",
			status.OverdueTransactionCount, deadlineIDs[:min(len(deadlineIDs), maxPrintedOverdueIDs)])
	}
	if len(timeoutIDs) > 0 {
		fmt.Fprintf(output, "\nTransactions past a timeout or sleep: %d, among them %q. "+
			"It fires when the timers run, unless their message is repeated before. A wait for a lock or a message can get more time.\n",
			status.OverdueTimeoutCount, timeoutIDs[:min(len(timeoutIDs), maxPrintedOverdueIDs)])
	}
	if status.OverdueActiveCount > 0 {
		fmt.Fprintf(output, "\nOverdue transactions that may wait for a pending request, step or commit: %d. "+
			"They can finish while the timers are held.\n", status.OverdueActiveCount)
	}
	if status.DelayedTransactionCount > 0 {
		fmt.Fprintf(output, "\nTransactions that wait for a request that is or was held: %d.\n", status.DelayedTransactionCount)
	}
	if status.OverdueMessageCount > 0 {
		fmt.Fprintf(output, "\nMessages past their TTL: %d. Transactions can receive them until the timers run.\n",
			status.OverdueMessageCount)
	}
}

func newRestoreStatusCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "status", Short: "Show the pause of a restored cluster, and its overdue timers", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				if err := printRestoreStatus(ctx, command, cluster, flags.printsJSON); err != nil {
					return err
				}
				warnAboutDeployments(ctx, command, cluster, "")
				return nil
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRestoreTimeout)
	return command
}

type resumeFlags struct {
	clusterFlags
	isSourceStopped, holdsTimers, abortsOverdue bool
	nonIdempotentRequests, uncertainKeys        string
	idempotentRequests                          string
	endpointRequests                            map[string]string
	repeatsUpgrade                              bool
}

// newRequest returns a request that lacks only what completeRequest adds.
func (f *resumeFlags) newRequest() (request *reprisev1.ResumeRestoreRequest, err error) {
	request = &reprisev1.ResumeRestoreRequest{HoldTimers: f.holdsTimers, RepeatUpgrade: f.repeatsUpgrade}
	for _, endpoint := range slices.Sorted(maps.Keys(f.endpointRequests)) {
		policy, err := parseKeyPolicy("--endpoint-requests for "+endpoint, f.endpointRequests[endpoint])
		if err != nil {
			return nil, err
		}
		request.EndpointPolicies = append(request.EndpointPolicies, &reprisev1.EndpointPolicy{Endpoint: endpoint, Policy: policy})
	}
	if f.uncertainKeys != "" {
		request.UncertainKeyPolicy, err = parseKeyPolicy("--uncertain-keys", f.uncertainKeys)
	}
	return request, err
}

// getStatusForDecisions reads the status twice if overdue transactions may still be making progress.
func (f *resumeFlags) getStatusForDecisions(ctx context.Context, cluster *client.Client) (restoreStatusOutput, error) {
	earlier, err := getRestoreStatus(ctx, cluster)
	if err != nil || f.holdsTimers || earlier.OverdueActiveCount > 0 || !earlier.hasOverdueTransactionsAfterHold() {
		return earlier, err
	}
	time.Sleep(progressCheckInterval)
	status, err := getRestoreStatus(ctx, cluster)
	status.compareWithEarlier(earlier)
	return status, err
}

// completeRequest adds the parts of request that depend on status.
func (f *resumeFlags) completeRequest(request *reprisev1.ResumeRestoreRequest, status restoreStatusOutput) {
	request.RepeatRequests = f.getRequestDecision(status) == requestsSend
	// checkDecisions accepts undecided endpoints only if hasOnlyVersion3Decision is true.
	request.SendIdempotentRequests = f.idempotentRequests == requestsSend || len(f.listUndecidedEndpoints(status)) > 0
	if f.idempotentRequests != requestsHold {
		return
	}
	for _, endpoint := range f.listEndpointsWithPolicy(status.IdempotentEndpoints, status.Groups, "") {
		request.EndpointPolicies = append(request.EndpointPolicies,
			&reprisev1.EndpointPolicy{Endpoint: endpoint, Policy: reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_HOLD})
	}
}

// getRequestDecision returns the value of --non-idempotent-requests that the resumption sets.
func (f *resumeFlags) getRequestDecision(status restoreStatusOutput) string {
	return cmp.Or(f.nonIdempotentRequests, status.getRequestDecision())
}

// listEndpointsWithPolicy returns the endpoints that have one of policies in one of groups once --endpoint-requests is
// applied. The empty string selects those without a policy.
func (f *resumeFlags) listEndpointsWithPolicy(endpoints []string, groups []restoredGroup, policies ...string) []string {
	return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool {
		return !slices.ContainsFunc(groups, func(group restoredGroup) bool {
			return slices.Contains(policies, cmp.Or(strings.ToLower(f.endpointRequests[endpoint]), group.getEndpointPolicy(endpoint)))
		})
	})
}

// listUndecidedEndpoints returns the idempotent endpoints to which a paused group would send without any decision.
func (f *resumeFlags) listUndecidedEndpoints(status restoreStatusOutput) []string {
	if f.idempotentRequests != "" {
		return nil
	}
	pausedGroups := slices.DeleteFunc(slices.Clone(status.Groups), func(group restoredGroup) bool { return group.State != statePaused })
	return f.listEndpointsWithPolicy(status.IdempotentEndpoints, pausedGroups, "")
}

// hasOnlyVersion3Decision reports whether the flags are a complete decision about requests in the release of format
// version 3, where --non-idempotent-requests implies that the other requests are sent.
func (f *resumeFlags) hasOnlyVersion3Decision() bool {
	return f.nonIdempotentRequests != "" && f.uncertainKeys == "" && len(f.endpointRequests) == 0 && !f.repeatsUpgrade
}

func newRestoreResumeCommand() *cobra.Command {
	var options resumeFlags
	command := &cobra.Command{
		Use:   "resume --source-stopped",
		Short: "End the pause of a restored cluster",
		Long: `End the pause of a restored cluster: programs run, requests are sent and starts are accepted.

With --hold-timers no deadline, timeout or TTL ends until the command is run again without it. In between,
let the clients repeat the writes that followed the backup. Their messages then precede every overdue timeout, and
overdue transactions can still commit.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.nonIdempotentRequests = strings.ToLower(options.nonIdempotentRequests)
			if !slices.Contains([]string{"", requestsUnknown, requestsSend}, options.nonIdempotentRequests) {
				return fmt.Errorf("--non-idempotent-requests is %q, expected %s or %s", options.nonIdempotentRequests, requestsUnknown, requestsSend)
			}
			options.idempotentRequests = strings.ToLower(options.idempotentRequests)
			if !slices.Contains([]string{"", requestsHold, requestsSend}, options.idempotentRequests) {
				return fmt.Errorf("--idempotent-requests is %q, expected %s or %s", options.idempotentRequests, requestsHold, requestsSend)
			}
			request, err := options.newRequest()
			if err != nil {
				return err
			}
			return options.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				// The duration of that check depends on the number of locks, so --timeout starts again.
				ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
				defer cancel()
				status, err := options.getStatusForDecisions(ctx, cluster)
				if err != nil {
					return err
				}
				warnAboutDeployments(ctx, command, cluster, "")
				if err := options.checkDecisions(status); err != nil {
					return fmt.Errorf("nothing was changed:\n%w", err)
				}
				if endpoints := options.listUndecidedEndpoints(status); len(endpoints) > 0 {
					fmt.Fprintf(command.ErrOrStderr(), "Warning: --non-idempotent-requests alone implies --idempotent-requests=%s. "+
						"A request to %q runs twice if the source cluster has sent it under another key.\n", requestsSend, endpoints)
				}
				options.completeRequest(request, status)
				if err := cluster.ResumeRestore(ctx, request); err != nil {
					return fmt.Errorf("some groups may still be paused; repeating the command is safe: %w", err)
				}
				return printRestoreStatus(ctx, command, cluster, options.printsJSON)
			})
		},
	}
	flags := command.Flags()
	options.registerFlags(flags, defaultRestoreTimeout)
	flags.BoolVar(&options.isSourceStopped, "source-stopped", false, "confirm that the cluster from which the backup was taken no longer runs")
	flags.BoolVar(&options.holdsTimers, "hold-timers", false, "run programs, but let no deadline, timeout or TTL end yet")
	flags.BoolVar(&options.abortsOverdue, "abort-overdue", false,
		"confirm that clients have repeated their writes, so that overdue deadlines and timeouts may fire and further starts count as new")
	flags.StringVar(&options.nonIdempotentRequests, "non-idempotent-requests", "",
		"`POLICY` for requests that the source cluster may have sent after the backup: unknown (the program gets ErrOutcomeUnknown) or send")
	flags.StringVar(&options.idempotentRequests, "idempotent-requests", "",
		"`POLICY` for the idempotent endpoints that have none from --endpoint-requests: hold, or send unless the key is uncertain")
	flags.StringVar(&options.uncertainKeys, "uncertain-keys", "",
		"`POLICY` for requests that the source cluster may have sent under another idempotency key: hold, unknown or send")
	flags.StringToStringVar(&options.endpointRequests, "endpoint-requests", nil,
		"`ENDPOINT=POLICY` for every request of a restored transaction to an idempotent endpoint: hold, unknown or send")
	flags.BoolVar(&options.repeatsUpgrade, "repeat-upgrade", false,
		"state that the source cluster raised its format version to 4 before the starts that are repeated next")
	command.MarkFlagsMutuallyExclusive("hold-timers", "abort-overdue")
	return command
}

// getRequestDecision returns the value of --non-idempotent-requests that the resumed groups have. It is empty if there
// is no such group, or if they differ.
func (s restoreStatusOutput) getRequestDecision() (decision string) {
	for _, group := range s.Groups {
		decision = cmp.Or(decision, group.NonIdempotentRequests)
		if group.State != statePaused && (decision == "" || group.NonIdempotentRequests != decision) {
			return ""
		}
	}
	return decision
}

// checkDecisions lists every decision that the resumption needs and the flags do not make.
func (f *resumeFlags) checkDecisions(status restoreStatusOutput) (err error) {
	for _, endpoint := range f.listEndpointsWithPolicy(status.IdempotentEndpoints, status.Groups, requestsHold, requestsUnknown) {
		if f.idempotentRequests == requestsSend && f.endpointRequests[endpoint] == "" {
			return fmt.Errorf("- --idempotent-requests=%s does not replace the policy of an endpoint; pass --endpoint-requests=%s=POLICY", requestsSend, endpoint)
		}
	}
	if !slices.ContainsFunc(status.Groups, func(group restoredGroup) bool { return group.State != stateRunning }) {
		if decision := status.getRequestDecision(); decision != "" && decision != f.getRequestDecision(status) {
			return fmt.Errorf("- the timers run, so --non-idempotent-requests cannot become %s; "+
				"'reprise restore status' shows the decision", f.nonIdempotentRequests)
		}
		return nil
	}
	if !f.isSourceStopped {
		err = errors.New("- if the source cluster still runs, both clusters settle the same transactions; stop it, and pass --source-stopped")
	}
	if status.OverdueTransactionCount > 0 && !f.holdsTimers && !f.abortsOverdue {
		err = errors.Join(err, fmt.Errorf("- %d transactions are past their deadline; pass --abort-overdue, or --hold-timers to let them finish first", status.OverdueTransactionCount))
	}
	if status.OverdueTimeoutCount > 0 && !f.holdsTimers && !f.abortsOverdue {
		err = errors.Join(err, fmt.Errorf("- %d transactions are past a timeout; pass --hold-timers and let the "+
			"clients repeat their writes, or --abort-overdue if they have", status.OverdueTimeoutCount))
	}
	isUndecided := slices.ContainsFunc(status.Groups, func(group restoredGroup) bool { return group.UncertainKeys == "" })
	if status.OverdueActiveCount > 0 && !f.holdsTimers && !strings.EqualFold(f.uncertainKeys, requestsHold) {
		// The timers would fire before a released request has its reply.
		err = errors.Join(err, fmt.Errorf("- %d overdue transactions may wait for a pending request, step or commit, and %d requests are held; "+
			"pass --hold-timers with %s or %s in --uncertain-keys and for each held endpoint, and repeat this command when those transactions have continued; "+
			"--uncertain-keys=%s sets that policy and starts the timers now, although a service may have processed their requests",
			status.OverdueActiveCount, status.HeldRequestCount, requestsSend, requestsUnknown, requestsHold))
	} else if (status.HasUncertainKeys || status.HeldRequestCount > 0) && isUndecided && f.uncertainKeys == "" && !f.holdsTimers {
		err = errors.Join(err, fmt.Errorf("- transactions have uncertain idempotency keys; %d requests are held, and more can follow; "+
			"pass --uncertain-keys=%s to decide later, =%s or =%s", status.HeldRequestCount, requestsHold, requestsUnknown, requestsSend))
	}
	if status.OverdueActiveCount == 0 && status.DelayedTransactionCount > 0 && !f.holdsTimers && !strings.EqualFold(f.uncertainKeys, requestsHold) {
		err = errors.Join(err, fmt.Errorf("- %d transactions wait for a request that is or was held, so waits for their messages and locks can time out; "+
			"pass --hold-timers with %s or %s in --uncertain-keys and for each held endpoint, and repeat this command when those requests have ended; "+
			"--uncertain-keys=%s sets that policy and starts the timers now", status.DelayedTransactionCount, requestsSend, requestsUnknown, requestsHold))
	}
	endpoints := slices.Concat(status.NonIdempotentEndpoints, status.KeyRetentionEndpoints)
	if len(endpoints) > 0 && f.getRequestDecision(status) == "" {
		err = errors.Join(err, fmt.Errorf("- the source cluster may have sent requests to %q after the backup; pass --non-idempotent-requests=%s to send none that could be processed twice, or =%s",
			endpoints, requestsUnknown, requestsSend))
	}
	if endpoints := f.listUndecidedEndpoints(status); len(endpoints) > 0 && !f.hasOnlyVersion3Decision() {
		err = errors.Join(err, fmt.Errorf("- the source cluster may have sent requests to %q under other idempotency keys, as in a retry after a refusal; "+
			"pass --idempotent-requests=%s to compare with the services' records first, or =%s", endpoints, requestsHold, requestsSend))
	}
	return errors.Join(err, f.checkStartsAreRepeated(status))
}

// checkStartsAreRepeated requires --abort-overdue for the state running if a policy withholds requests, because no policy
// applies to a start that a client repeats in that state.
func (f *resumeFlags) checkStartsAreRepeated(status restoreStatusOutput) error {
	policies := []string{requestsHold, requestsUnknown}
	if f.idempotentRequests == requestsHold {
		policies = append(policies, "")
	}
	endpoints := f.listEndpointsWithPolicy(status.IdempotentEndpoints, status.Groups, policies...)
	if f.getRequestDecision(status) != requestsSend {
		endpoints = append(endpoints, status.NonIdempotentEndpoints...)
	}
	if len(endpoints) == 0 || f.holdsTimers || f.abortsOverdue {
		return nil
	}
	return fmt.Errorf("- a start that is repeated once the timers run sends its requests to %q again; "+
		"pass --hold-timers and let the clients repeat their writes, or --abort-overdue if they have", endpoints)
}
