package inspection

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// description is a call of DescribeTransaction.
type description struct {
	Coordinator
	*reprisev1.TransactionDescription
	// shares holds each participant's part of a wait, by operation.
	shares      map[uint32][]*reprisev1.TransactionWait
	unreachable map[uint32]bool
}

// DescribeTransaction implements InspectionService.
func (c Coordinator) DescribeTransaction(ctx context.Context, request *reprisev1.DescribeTransactionRequest) (*reprisev1.TransactionDescription, error) {
	if err := validation.CheckID(request.Id); err != nil {
		return nil, err
	}
	home, err := c.inspectHome(ctx, request)
	if err != nil {
		return nil, err
	}
	d := &description{c, home.Description, map[uint32][]*reprisev1.TransactionWait{}, map[uint32]bool{}}
	d.askParticipants(ctx, home.Number)
	d.mergeShares(ctx, request)
	d.resolveBlockers(ctx)
	d.addRejectionReasons()
	for _, wait := range d.Waits {
		wait.UnconfirmedGroups = d.listUnconfirmedGroups(wait)
		d.completeWaitDescription(wait)
	}
	d.Timeline = buildTimeline(d.TransactionDescription)
	return d.TransactionDescription, nil
}

func (d *description) askParticipants(ctx context.Context, number uint64) {
	request := &reprisev1.InspectParticipantRequest{HomeGroup: d.Summary.Group, Number: number}
	waits := make([][]*reprisev1.TransactionWait, len(d.Participants))
	var calls sync.WaitGroup
	for index, participant := range d.Participants {
		calls.Go(func() {
			if response, err := callGroup(ctx, d.Coordinator, int(participant.Group), optionalGroupTimeout, groupClient.InspectParticipant, request); err != nil {
				participant.Error = getErrorMessage(err)
			} else {
				d.Participants[index], waits[index] = response.Participant, response.Waits
			}
		})
	}
	calls.Wait()
	for index, participant := range d.Participants {
		d.unreachable[participant.Group] = participant.Error != ""
		for _, share := range waits[index] {
			d.shares[share.GetOperation()] = append(d.shares[share.GetOperation()], share)
		}
	}
}

// listUnconfirmedGroups returns the owners of the keys of wait once its timeout has passed in the home group. That group
// is listed only if no other remains.
func (d *description) listUnconfirmedGroups(wait *reprisev1.TransactionWait) []uint32 {
	if wait.Operation == nil || wait.TimeoutTimeMicros == 0 || wait.TimeoutTimeMicros > d.ObservationTimeMicros-d.GetTimerLagMicros() {
		return nil
	}
	groups := slices.Clone(wait.Groups)
	for _, key := range wait.Keys {
		if address := keyspace.NewAddress(keyspace.Topic, key.Name, key.Key...); key.Kind == programtext.FormatAddressKind(address) {
			groups = append(groups, uint32(d.Router.GetShardMap().GetOwner(address)))
		}
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	if len(groups) == 1 {
		return groups
	}
	return slices.DeleteFunc(groups, func(group uint32) bool { return group == d.Summary.Group })
}

// lacksShare reports whether a participant that has to answer an operation has not described it.
func (d *description) lacksShare(wait *reprisev1.TransactionWait) bool {
	return wait.Operation != nil && len(d.shares[*wait.Operation]) < len(wait.Groups)
}

func (d *description) mergeShares(ctx context.Context, request *reprisev1.DescribeTransactionRequest) {
	replayed := map[uint32]*reprisev1.TransactionWait{}
	if slices.ContainsFunc(d.Waits, d.lacksShare) {
		// Without a replay the description only lacks the keys.
		response, _ := callGroup(ctx, d.Coordinator, int(d.Summary.Group), optionalGroupTimeout, groupClient.ReplayWaits, request)
		for _, wait := range response.GetWaits() {
			replayed[wait.GetOperation()] = wait
		}
	}
	for _, wait := range d.Waits {
		wait.UnreachableGroups = slices.DeleteFunc(slices.Clone(wait.Groups), func(group uint32) bool { return !d.unreachable[group] })
		if wait.Description != "" {
			continue
		}
		var alternatives []string
		for _, share := range d.shares[wait.GetOperation()] {
			alternatives = append(alternatives, share.Description)
			wait.Keys, wait.Blockers = append(wait.Keys, share.Keys...), append(wait.Blockers, share.Blockers...)
			wait.UnmatchedMessages = append(wait.UnmatchedMessages, share.UnmatchedMessages...)
			wait.HasMoreUnmatchedMessages = wait.HasMoreUnmatchedMessages || share.HasMoreUnmatchedMessages
			wait.PrecedingWaiterCount = max(wait.PrecedingWaiterCount, share.PrecedingWaiterCount)
		}
		if whole := replayed[wait.GetOperation()]; whole != nil {
			alternatives, wait.Keys = []string{whole.Description}, whole.Keys
		} else if d.lacksShare(wait) {
			alternatives = append(alternatives, fmt.Sprintf("an answer to its %s request from %s", programtext.FormatEnum(wait.Kind), programtext.FormatGroups(wait.Groups)))
		}
		wait.Description = strings.Join(alternatives, " or ")
		for _, participant := range d.Participants {
			if participant.GetHasDeferredAnswer() && d.lacksShare(wait) && slices.Contains(wait.Groups, participant.Group) {
				wait.Description += fmt.Sprintf("; group %d holds an answer back until the disks of group %d and the outbox to it have room", participant.Group, d.Summary.Group)
			}
		}
	}
}

// resolveBlockers asks the blockers' home groups for their IDs.
func (d *description) resolveBlockers(ctx context.Context) {
	byGroup := map[uint32][]*reprisev1.BlockingTransaction{}
	for _, wait := range d.Waits {
		for _, blocker := range wait.Blockers {
			if !d.unreachable[blocker.Group] {
				byGroup[blocker.Group] = append(byGroup[blocker.Group], blocker)
			}
		}
	}
	var calls sync.WaitGroup
	for group, blockers := range byGroup {
		calls.Go(func() {
			request := &reprisev1.ResolveTransactionsRequest{}
			for _, blocker := range blockers {
				request.Numbers = append(request.Numbers, blocker.Number)
			}
			// A blocker without an ID is described by its group.
			response, _ := callGroup(ctx, d.Coordinator, int(group), optionalGroupTimeout, groupClient.ResolveTransactions, request)
			for index, id := range response.GetIds()[:min(len(blockers), len(response.GetIds()))] {
				blockers[index].Id = id
			}
		})
	}
	calls.Wait()
}

// addRejectionReasons completes the participants' reports of rejected messages. Only the home group has the reasons.
func (d *description) addRejectionReasons() {
	// A marker in the record names no message, because its operation has only one.
	type rejectionKey struct {
		operation uint32
		messageID string
	}
	reasons := map[rejectionKey]string{}
	for _, choice := range d.Choices {
		if choice.RejectionReason != "" {
			reasons[rejectionKey{choice.Operation, choice.MessageId}] = ": " + choice.RejectionReason
		}
	}
	for _, wait := range d.Waits {
		for _, message := range wait.UnmatchedMessages {
			if message.RejectedOperation != nil {
				message.Reason += cmp.Or(reasons[rejectionKey{*message.RejectedOperation, message.Id}], reasons[rejectionKey{*message.RejectedOperation, ""}])
			}
		}
	}
}

func (d *description) completeWaitDescription(wait *reprisev1.TransactionWait) {
	var blockers []string
	for _, blocker := range wait.Blockers {
		if blocker.Id != "" {
			blockers = append(blockers, fmt.Sprintf("transaction %q (%s)", blocker.Id, blocker.Mode))
		} else {
			blockers = append(blockers, fmt.Sprintf("a transaction of group %d, which is unreachable or has just ended it (%s)", blocker.Group, blocker.Mode))
		}
	}
	if len(blockers) > 0 && wait.Kind == reprisev1.WaitKind_WAIT_KIND_LOCK {
		wait.Description += "; held by " + strings.Join(blockers, ", ")
	} else if len(blockers) > 0 {
		wait.Description += "; delayed until the outcome of " + strings.Join(blockers, ", ")
	}
	if wait.PrecedingWaiterCount > 0 {
		wait.Description += fmt.Sprintf("; earlier waiters: %d", wait.PrecedingWaiterCount)
	}
	if len(wait.UnreachableGroups) > 0 {
		wait.Description += "; unreachable: " + programtext.FormatGroups(wait.UnreachableGroups)
	}
	if len(wait.UnconfirmedGroups) > 0 {
		wait.Description += fmt.Sprintf(
			"; the timeout of %s fires after a confirmation from %s that nothing matched earlier",
			programtext.FormatTime(wait.TimeoutTimeMicros), programtext.FormatGroups(wait.UnconfirmedGroups))
	} else if wait.TimeoutTimeMicros != 0 {
		wait.Description += "; until " + programtext.FormatTime(wait.TimeoutTimeMicros)
		if wait.Operation != nil {
			wait.Description += describeTimerLag(d.TransactionDescription)
		}
	}
}

// describeTimerLag returns the suffix for the time of a timer, which is empty unless a restore delays it.
func describeTimerLag(description *reprisev1.TransactionDescription) string {
	if description.TimerLagMicros == nil {
		return ""
	}
	lag := time.Duration(*description.TimerLagMicros) * time.Microsecond
	return fmt.Sprintf(", by the timer clock, which is %v behind after a restore", lag.Round(time.Second))
}

func (c Coordinator) inspectHome(ctx context.Context, request *reprisev1.DescribeTransactionRequest) (*reprisev1.InspectHomeResponse, error) {
	getHome := func(shardMap *keyspace.ShardMap) int { return shardMap.GetHome(request.Id) }
	return callOwner(ctx, c, getHome, requiredGroupTimeout, reprisev1connect.NewGroupInspectionServiceClient, groupClient.InspectHome, request)
}
