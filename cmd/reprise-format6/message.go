package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// messageScan holds the flags of a command that visits buffered messages.
type messageScan struct {
	filter    reprisev1.MessageFilter
	group     uint32
	olderThan time.Duration
	limit     uint
	deletes   bool
}

func newMessageListCommand(flags *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List buffered messages and publications with what retains them, from the oldest of each group",
		Example: "  reprise message list --channel proofs --older-than 48h",
	}
	(&messageScan{limit: 50}).completeCommand(command, flags)
	return command
}

func newMessageDeleteCommand(flags *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "delete (--channel NAME | --topic NAME)", Short: "Delete and print the buffered messages that match the filters",
		Long: "Delete and print the buffered messages that match the filters.\n\n" +
			"No transaction can receive them afterwards. Check the filters with `reprise message list` first.",
		Example: "  reprise message delete --channel proofs --older-than 720h --json > deleted.json",
	}
	(&messageScan{deletes: true}).completeCommand(command, flags)
	command.MarkFlagsOneRequired("channel", "topic")
	return command
}

func (m *messageScan) completeCommand(command *cobra.Command, flags *clusterFlags) {
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := m.completeFilter(command); err != nil {
			return err
		}
		return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error { return m.visitPages(command, cluster, flags) })
	}
	options := command.Flags()
	options.StringVar(&m.filter.Channel, "channel", "", "the channel's `NAME`")
	options.StringVar(&m.filter.Topic, "topic", "", "the topic's `NAME`")
	options.StringArrayVar(&m.filter.KeyPrefix, "key", nil, "the first `PART` of the key; repeat it for further parts")
	options.StringVar(&m.filter.Sender, "sender", "", "the sender's `NAME`")
	options.StringVar(&m.filter.Id, "id", "", "the message's `ID`")
	options.Var(durationtext.NewFlag(&m.olderThan, 0), "older-than", "the least time since the message was accepted, such as 90m or 2d")
	options.Uint32Var(&m.group, "group", 0, "the `GROUP` that owns the key")
	options.UintVar(&m.limit, "limit", m.limit, "at most `COUNT` messages; 0 selects all")
	command.MarkFlagsMutuallyExclusive("channel", "topic")
	registerFlagCompletions(command, map[string]cobra.CompletionFunc{
		"channel": completeFromCluster(flags, listChannelNames), "topic": completeFromCluster(flags, listChannelNames),
		"group": completeFromCluster(flags, listGroupNumbers),
	})
}

func (m *messageScan) completeFilter(command *cobra.Command) error {
	// An unset shell variable must not widen a deletion.
	for _, name := range []string{"channel", "topic", "sender", "id"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s must not be empty", name)
		}
	}
	if m.olderThan < 0 {
		return fmt.Errorf("--older-than is %v, expected at least 0", m.olderThan)
	}
	if m.olderThan > 0 {
		m.filter.AcceptedBeforeMicros = time.Now().Add(-m.olderThan).UnixMicro()
	}
	if command.Flags().Changed("group") {
		m.filter.Group = &m.group
	}
	return nil
}

func getMessageRow(message *reprisev1.BufferedMessage) []any {
	key := message.Key
	return []any{
		programtext.FormatKey(key.Kind, key.Name, key.Key), cmp.Or(message.Id, "-"), cmp.Or(key.Sender, "-"), message.Group,
		message.SizeBytes, formatOptionalTime(message.AcceptTimeMicros), formatOptionalTime(message.ExpiryTimeMicros), message.Retention,
	}
}

func (m *messageScan) visitPages(command *cobra.Command, cluster *client.Client, flags *clusterFlags) (err error) {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	defer progress.stopWatching()
	printer := newPagePrinter(command, flags.printsJSON, "messages",
		[]any{"KEY", "ID", "SENDER", "GROUP", "BYTES", "ACCEPTED", "EXPIRES", "RETAINED BY"}, getMessageRow)
	request := &reprisev1.ListMessagesRequest{Filter: &m.filter, PageSize: validation.MaxMessagePageSize}
	verb, byteCount := "Listed", 0
	if m.deletes {
		verb = "Deleted"
	}
	for hasMore := true; hasMore; hasMore = request.Cursor != "" && (m.limit == 0 || uint(printer.itemCount) < m.limit) {
		if m.limit > 0 {
			request.PageSize = uint32(min(validation.MaxMessagePageSize, m.limit-uint(printer.itemCount)))
		}
		page, err := cluster.ListMessages(ctx, request)
		if err != nil {
			return err
		}
		deletion := &reprisev1.DeleteMessagesRequest{ShardMapEpoch: &page.ShardMapEpoch}
		for _, message := range page.Messages {
			deletion.Group, deletion.Sequences = message.Group, append(deletion.Sequences, message.Sequence)
			byteCount += int(message.SizeBytes)
		}
		progress.suspendTimeout()
		err = printer.addPage(page.Messages)
		if err == nil && m.deletes {
			err = printer.printItems() // The output may be the only remaining copy, so it precedes the deletion.
		}
		progress.reportProgress("%s %d messages...", verb, printer.itemCount)
		if err == nil && m.deletes && len(page.Messages) > 0 {
			err = cluster.DeleteMessages(ctx, deletion)
		}
		if err != nil {
			return err
		}
		request.Cursor = page.Cursor
	}
	footer := fmt.Sprintf("%s messages: %d, bytes: %d\n", verb, printer.itemCount, byteCount)
	if request.Cursor != "" {
		footer += "More may follow; --limit 0 selects all.\n"
	}
	return printer.finishOutput(footer, fmt.Sprintf(`"total_bytes":%d,"has_more":%t`, byteCount, request.Cursor != ""))
}
