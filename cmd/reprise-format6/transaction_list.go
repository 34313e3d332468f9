package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// The names of the enums' values from 1 on.
var (
	stateNames    = listEnumNames[reprisev1.TransactionState](len(reprisev1.TransactionState_name))
	waitKindNames = listEnumNames[reprisev1.WaitKind](len(reprisev1.WaitKind_name))
)

func listEnumNames[Enum interface {
	~int32
	protoreflect.Enum
}](valueCount int) (names []string) {
	for value := 1; value < valueCount; value++ {
		names = append(names, programtext.FormatEnum(Enum(value)))
	}
	return names
}

func parseEnumFlag[Enum ~int32](flag string, texts, names []string) (values []Enum, err error) {
	for _, text := range texts {
		index := slices.Index(names, strings.ToLower(strings.TrimSpace(text)))
		if index < 0 {
			return nil, fmt.Errorf("--%s is %q, expected one of %s", flag, text, strings.Join(names, ", "))
		}
		values = append(values, Enum(index+1))
	}
	return values, nil
}

type transactionListFlags struct {
	filter               reprisev1.TransactionFilter
	statuses, waitKinds  []string
	labels               []string
	groups               []uint
	olderThan, newerThan time.Duration
	limit                uint
	cursor               string
}

func newTransactionListCommand(flags *clusterFlags) *cobra.Command {
	list := &transactionListFlags{}
	command := &cobra.Command{
		Use: "list", Short: "List open transactions by deadline, then finished ones from the latest", Args: cobra.NoArgs,
		Long:    listHelp,
		Example: "  reprise tx list --status open --waits-for message --older-than 48h\n  reprise tx list --error-code deadline --limit 0 --json",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := list.completeFilter(); err != nil {
				return err
			}
			return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error { return list.printPages(command, cluster, flags) })
		},
	}
	list.registerFilterFlags(command, flags)
	command.Flags().UintVar(&list.limit, "limit", 50, "list at most `COUNT` transactions; 0 lists all")
	command.Flags().StringVar(&list.cursor, "cursor", "", "continue an earlier list with the same filters at its `CURSOR`")
	return command
}

func (f *transactionListFlags) registerFilterFlags(command *cobra.Command, flags *clusterFlags) {
	options := command.Flags()
	options.StringSliceVar(&f.statuses, "status", nil, "any of the `STATUSES` "+strings.Join(stateNames, ", ")+"; open includes held")
	options.StringSliceVar(&f.waitKinds, "waits-for", nil, "any of the `KINDS` "+strings.Join(waitKindNames, ", "))
	options.StringVar(&f.filter.Program, "program", "", "the program's `NAME`")
	options.StringVar(&f.filter.Deployment, "deployment", "", "the deployment's `ID`, or a prefix of it")
	options.StringVar(&f.filter.IdPrefix, "id-prefix", "", "the `PREFIX` of the transaction ID")
	options.StringVar(&f.filter.ErrorCode, "error-code", "", "the `CODE` of the abort")
	options.StringArrayVar(&f.labels, "label", nil, "a label as `NAME=VALUE`; repeatable, and all must match")
	options.BoolVar(&f.filter.Overdue, "overdue", false, "only those that are open after their deadline")
	options.Var(durationtext.NewFlag(&f.olderThan, 0), "older-than", "the least time since the start, such as 90m or 2d")
	options.Var(durationtext.NewFlag(&f.newerThan, 0), "newer-than", "the greatest time since the start")
	options.UintSliceVar(&f.groups, "group", nil, "any of the home `GROUPS`")
	options.Lookup("group").DefValue = ""
	registerFlagCompletions(command, map[string]cobra.CompletionFunc{
		"status": completeWords(stateNames...), "waits-for": completeWords(waitKindNames...),
		"program": completeFromCluster(flags, listProgramNames), "deployment": completeFromCluster(flags, listDeploymentIDs),
		"group": completeFromCluster(flags, listGroupNumbers), "id-prefix": completeFromCluster(flags, listTransactionIDs),
		"error-code": completeWords(abortcode.BuiltIn...),
	})
}

func (f *transactionListFlags) completeFilter() (err error) {
	f.filter.Statuses, err = parseEnumFlag[reprisev1.TransactionState]("status", f.statuses, stateNames)
	if err != nil {
		return err
	}
	f.filter.WaitsFor, err = parseEnumFlag[reprisev1.WaitKind]("waits-for", f.waitKinds, waitKindNames)
	if err != nil {
		return err
	}
	f.filter.Labels, err = parsePairFlags("label", f.labels)
	if err != nil {
		return err
	}
	if f.olderThan < 0 || f.newerThan < 0 || (f.newerThan > 0 && f.newerThan < f.olderThan) {
		return fmt.Errorf("--older-than is %v and --newer-than is %v, expected 0 <= older-than <= newer-than", f.olderThan, f.newerThan)
	}
	if f.olderThan > 0 {
		f.filter.StartedBeforeMicros = time.Now().Add(-f.olderThan).UnixMicro()
	}
	if f.newerThan > 0 {
		f.filter.StartedAfterMicros = time.Now().Add(-f.newerThan).UnixMicro()
	}
	for _, group := range f.groups {
		f.filter.Groups = append(f.filter.Groups, uint32(min(group, 1<<32-1)))
	}
	return nil
}

func getSummaryRow(summary *reprisev1.TransactionSummary) []any {
	var kinds []string
	for _, kind := range summary.WaitsFor {
		kinds = append(kinds, programtext.FormatEnum(kind))
	}
	return []any{
		summary.Id, programtext.FormatEnum(summary.Status), cmp.Or(summary.Program, "-"), summary.Group, formatOptionalTime(summary.StartTimeMicros),
		formatOptionalTime(cmp.Or(summary.EndTimeMicros, summary.DeadlineMicros)), cmp.Or(strings.Join(kinds, ","), summary.ErrorCode, "-"),
	}
}

func (f *transactionListFlags) printPages(command *cobra.Command, cluster *client.Client, flags *clusterFlags) error {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	defer progress.stopWatching()
	printer := newPagePrinter(command, flags.printsJSON, "transactions",
		[]any{"ID", "STATUS", "PROGRAM", "GROUP", "STARTED", "DEADLINE OR END", "WAIT OR ERROR"}, getSummaryRow)
	request := &reprisev1.ListTransactionsRequest{Filter: &f.filter, Cursor: f.cursor, PageSize: validation.MaxPageSize}
	unreachable := []map[string]any{}
	var failures []string
	addUnreachableGroups := func(groups []*reprisev1.UnreachableGroup) {
		for _, group := range groups {
			unreachable, failures = append(unreachable, map[string]any{"group": group.Group, "error": group.Error}), append(failures, group.Error)
		}
	}
	addUnreachableGroups(inspection.ListOmittedGroups(f.cursor))
	var scannedCount uint64
	for hasMore := true; hasMore; hasMore = request.Cursor != "" && (f.limit == 0 || uint(printer.itemCount) < f.limit) {
		if f.limit > 0 {
			request.PageSize = uint32(min(validation.MaxPageSize, f.limit-uint(printer.itemCount)))
		}
		page, err := cluster.ListTransactions(ctx, request)
		if err != nil {
			return err
		}
		progress.suspendTimeout()
		if err := printer.addPage(page.Transactions); err != nil {
			return err
		}
		addUnreachableGroups(page.UnreachableGroups)
		request.Cursor, scannedCount = page.Cursor, scannedCount+page.ScannedCount
		progress.reportProgress("Scanned %d transactions, listed %d...", scannedCount, printer.itemCount)
	}
	encodedGroups, err := json.Marshal(unreachable)
	err = cmp.Or(err, printer.finishOutput("", fmt.Sprintf(`"cursor":%q,"unreachable_groups":%s`, request.Cursor, encodedGroups)))
	switch {
	case flags.printsJSON:
	case request.Cursor != "":
		fmt.Fprintf(command.ErrOrStderr(), "More may follow; continue with --cursor %s\n", request.Cursor)
	case printer.itemCount == 0 && len(failures) == 0:
		fmt.Fprintln(command.ErrOrStderr(), "No transaction matches.")
	}
	return cmp.Or(err, newPartialFailure(failures))
}
