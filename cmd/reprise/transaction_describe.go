package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

func newDescribeCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "describe ID", Short: "Show what a transaction waits for, holds and has recorded", Args: cobra.ExactArgs(1),
		Long:              describeHelp,
		ValidArgsFunction: completeFirstArgument(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				description, err := cluster.DescribeTransaction(ctx, arguments[0])
				if err != nil {
					return err
				}
				if flags.printsJSON {
					err = printMessageJSON(command, description)
				} else {
					err = descriptionPrinter{newEscapedTable(command.OutOrStdout()), description}.printAll()
				}
				var failures []string
				for _, participant := range description.Participants {
					if participant.Error != "" {
						failures = append(failures, participant.Error)
					}
				}
				return cmp.Or(err, newPartialFailure(failures))
			})
		},
	}
}

type descriptionPrinter struct {
	escapedTable
	*reprisev1.TransactionDescription
}

func (p descriptionPrinter) printAll() error {
	p.printFields()
	var labels, interventions []string
	for _, name := range slices.Sorted(maps.Keys(p.Summary.Labels)) {
		labels = append(labels, name+"="+p.Summary.Labels[name])
	}
	p.printSection("Labels", labels)
	for _, i := range p.Interventions {
		interventions = append(interventions, formatIntervention(i.Action, i.Subject, i.TimeMicros, i.IdempotencyKey))
	}
	p.printSection("Interventions", interventions)
	p.printWaits()
	p.printSection("The abort waits for", p.AbortWaits)
	var requests []string
	for _, request := range p.SentRequests {
		requests = append(requests, fmt.Sprintf("operation %d: %s", request.Operation,
			formatSentRequest(request.Endpoint, request.IdempotencyKey, request.HasReply)))
	}
	p.printSection("Requests with effects", requests)
	p.printSection("Diagnostic", strings.FieldsFunc(strings.ReplaceAll(p.Diagnostic, "\t", "    "), func(character rune) bool { return character == '\n' }))
	p.printHolds()
	var choices []string
	for _, choice := range p.Choices {
		if choice.TimeMicros != 0 {
			choices = append(choices, programtext.FormatTime(choice.TimeMicros)+"  "+choice.Description)
		} else {
			choices = append(choices, choice.Description)
		}
	}
	p.printSection("Choices", choices)
	if p.Summary.Status == reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED {
		p.printSection("Effects", p.Effects)
	} else {
		p.printSection("Effects (not committed)", p.Effects)
	}
	p.printAttestations()
	return p.flushRows()
}

func (p descriptionPrinter) printSection(title string, lines []string) {
	if len(lines) > 0 {
		p.addRow()
		p.addRow(title + ":")
	}
	for _, line := range lines {
		p.addRow("  " + line)
	}
}

func (p descriptionPrinter) addField(name, value string) {
	if value != "" {
		p.addRow(name+":", value)
	}
}

// formatTime adds the distance from the time of the observation.
func (p descriptionPrinter) formatTime(microseconds int64) string {
	distance := (time.Duration(microseconds-p.ObservationTimeMicros) * time.Microsecond).Round(time.Second)
	switch {
	case microseconds == 0:
		return ""
	case distance > 0:
		return fmt.Sprintf("%s (in %v)", programtext.FormatTime(microseconds), distance)
	}
	return fmt.Sprintf("%s (%v ago)", programtext.FormatTime(microseconds), -distance)
}

func (p descriptionPrinter) printFields() {
	summary := p.Summary
	p.addField("ID", summary.Id)
	p.addField("Status", programtext.FormatEnum(summary.Status))
	if p.StageOf != "" {
		p.addField("Stage", fmt.Sprintf("%d of transaction %s, which has continued", p.Stage, p.StageOf))
	} else if p.Stage != 0 {
		p.addField("Stage", fmt.Sprint(p.Stage))
	}
	if p.PreviousStageId != "" {
		p.addField("Previous stage", p.PreviousStageId+", committed with "+programtext.FormatPayload(apipayload.GetBytes(p.PreviousResult)))
	}
	p.addField("Home group", fmt.Sprint(summary.Group))
	p.addField("Program", summary.Program)
	if p.DeploymentPaused {
		p.addField("Deployment", summary.Deployment+" (paused)")
	} else {
		p.addField("Deployment", summary.Deployment)
	}
	p.addField("Started", p.formatTime(summary.StartTimeMicros))
	if summary.EndTimeMicros == 0 {
		p.addField("Deadline", cmp.Or(p.formatTime(summary.DeadlineMicros), "none"))
	}
	if p.TimerLagMicros != nil {
		lag := time.Duration(*p.TimerLagMicros) * time.Microsecond
		p.addField("Timer clock", fmt.Sprintf("%v behind after a restore, which delays the deadline", lag.Round(time.Second)))
	}
	p.addField("Ended", p.formatTime(summary.EndTimeMicros))
	if p.Input != nil {
		p.addField("Input", programtext.FormatPayload(apipayload.GetBytes(p.Input)))
	}
	if p.Result != nil {
		result := programtext.FormatPayload(apipayload.GetBytes(p.Result))
		if summary.Status != reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED {
			result += " (tentative, not committed)"
		}
		p.addField("Result", result)
	}
	if p.Timestamp != 0 {
		p.addField("Timestamp", fmt.Sprint(p.Timestamp))
	}
	p.addField("Error code", summary.ErrorCode)
	for name, lines := "Error:", strings.Split(p.ErrorMessage, "\n"); p.ErrorMessage != "" && len(lines) > 0; name, lines = "", lines[1:] {
		p.addRow(name, strings.ReplaceAll(lines[0], "\t", "    "))
	}
	if p.CancellationDisabled {
		p.addField("Cancellation", "disabled by the program")
	} else if p.CancellationRequestTimeMicros != 0 {
		p.addField("Cancellation", "pending since "+p.formatTime(p.CancellationRequestTimeMicros))
	} else if p.Protected {
		p.addField("Cancellation", "refused, because a request with effects may have been processed")
	}
	if summary.GetOverdue() {
		p.addField("Overdue", "a request with effects keeps the transaction open after its deadline")
	}
	p.addField("On abort, starts", p.FollowUpProgram)
	p.addField("Follow-up", p.FollowUpId)
	if p.ReleasePending {
		p.addField("Release", "not every participant had confirmed it when the abort was reported")
	}
	if p.DetailsExpired {
		p.addField("Details", "expired with the retention period")
	}
}

func (p descriptionPrinter) printWaits() {
	var waits, unmatched []string
	for _, wait := range p.Waits {
		if wait.Operation != nil {
			waits = append(waits, fmt.Sprintf("operation %d: %s", *wait.Operation, wait.Description))
		} else {
			waits = append(waits, wait.Description)
		}
		if time := wait.Fetch.GetLastErrorTimeMicros(); time != 0 {
			waits = append(waits, "  last failure: "+p.formatTime(time))
		}
		for _, message := range wait.UnmatchedMessages {
			unmatched = append(unmatched, fmt.Sprintf("message %q on %s: %s",
				message.Id, programtext.FormatKey(message.Key.Kind, message.Key.Name, message.Key.Key), message.Reason))
		}
		if wait.HasMoreUnmatchedMessages {
			unmatched = append(unmatched, "... and more")
		}
	}
	p.printSection("Waits for", waits)
	p.printSection("Unmatched messages", unmatched)
}

func (p descriptionPrinter) printHolds() {
	var lines []string
	for _, participant := range p.Participants {
		if participant.Error != "" {
			lines = append(lines, fmt.Sprintf("group %d: unknown, because it is unreachable", participant.Group))
		}
		for _, hold := range participant.Holds {
			lines = append(lines, fmt.Sprintf("group %d: %s", participant.Group, hold.Description))
		}
		if participant.PrepareTimestamp != 0 {
			lines = append(lines, fmt.Sprintf("group %d: prepared at timestamp %d", participant.Group, participant.PrepareTimestamp))
		}
	}
	p.printSection("Holds", lines)
}

func (p descriptionPrinter) printAttestations() {
	var lines []string
	for _, attestation := range p.Attestations {
		line := fmt.Sprintf("replica %d/%d: %s", p.Summary.Group, attestation.Slot,
			programtext.FormatEnum(attestation.State))
		if attestation.Detail != "" {
			line += ": " + attestation.Detail
		}
		lines = append(lines, line)
	}
	p.printSection("Attestations of hash "+p.Hash, lines)
}
