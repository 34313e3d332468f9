package engine

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var stageSeedCount = flag.Int("stage-seeds", 12, "number of seeds of TestStagesActAsOneTransactionInRandomSchedules")

const legCount, voyageCount = 6, 12

// getConsumerCount lets every second notice outlast all its receivers.
func getConsumerCount(round int) int { return 3 + round%2*voyageCount }

var (
	legProofs  = reprise.NewChannel[struct{}]("leg-proofs")
	legNotices = reprise.NewChannel[struct{}]("leg-notices")
	legNews    = reprise.NewTopic[struct{}]("leg-news")
	legLocks   = reprise.NewMap[string, int]("leg-locks").WithLockTimeout(time.Microsecond)
)

// lockVoyage takes enough locks that an outcome needs budget. No other open transaction has them.
func lockVoyage(tx *reprise.Tx, voyageID string) error {
	var keys []string
	for index := range 4 * core.FreeOutcomeWork {
		keys = append(keys, fmt.Sprint(voyageID, "/", index))
	}
	_, err := legLocks.GetManyForUpdate(tx, keys...)
	return err
}

// runLeg pays 1 per stage, and returns the ID of the message that it has received.
func runLeg(tx *reprise.Tx, _ struct{}) (string, error) {
	escrow, err := settlement.Accounts.Reserve(tx, tx.ID()+"/account", int64(legCount+1-tx.GetStage()))
	if err != nil {
		return "", err
	}
	tx.StartOnAbort(reprise.FollowUp{Program: "compensate", Input: tx.GetStage()})
	if err := cmp.Or(lockVoyage(tx, tx.ID()), escrow.Withdraw(1)); err != nil {
		return "", err
	}
	var message reprise.Message[struct{}]
	tx.Select(legNotices.Key("notice").Into(&message), legNews.Key("news").Into(&message), legProofs.Key(tx.ID()).Into(&message))
	if tx.GetStage() == legCount {
		return message.ID, nil
	}
	return message.ID, tx.Continue("leg", nil)
}

// compensateLeg requires in each of two stages that the given leg has aborted, and has released everything.
func compensateLeg(tx *reprise.Tx, leg int) (int, error) {
	abort, _ := tx.GetParentAbort()
	if abort.Stage != leg {
		return 0, fmt.Errorf("the follow-up of leg %d reads the aborted stage %d", leg, abort.Stage)
	}
	if err := lockVoyage(tx, abort.TransactionID); err != nil {
		return 0, err
	}
	if _, err := settlement.Accounts.Reserve(tx, abort.TransactionID+"/account", int64(legCount+1-leg)); err != nil || tx.GetStage() == 2 {
		return leg, err
	}
	return leg, tx.Continue("compensate", leg)
}

// stageSchedule runs voyages under random aborts, migrations, moves and delays.
type stageSchedule struct {
	*cluster
	random   *rand.Rand
	recorded map[string]*historypb.Outcome
	keys     []string
}

func newStageSchedule(t *testing.T, seed uint64) *stageSchedule {
	random := rand.New(rand.NewPCG(seed, 7))
	s := &stageSchedule{newCluster(t, 2+random.IntN(2)), random, map[string]*historypb.Outcome{}, []string{"notice", "news"}}
	s.runtime = execution.NewRuntime(append(settlement.Programs[:len(settlement.Programs):len(settlement.Programs)],
		reprise.NewProgram("leg", runLeg), reprise.NewProgram("compensate", compensateLeg))...)
	s.checksInvariants = true
	s.observeResult = func(result *Result) {
		var block historypb.Block
		tables.DecodeMessage(append([]byte(nil), result.EncodedBlock...), &block)
		for _, outcome := range block.Outcomes {
			s.recorded[outcome.Id] = outcome
		}
	}
	for group, entry := range s.next {
		s.states[group].shared.WorkLimit = []int{core.DefaultWorkLimit, 1}[seed%2]
		entry.DeploymentChanges[0].Manifest = s.runtime.GetManifest()
		entry.DeploymentChanges = append(entry.DeploymentChanges,
			&enginepb.DeploymentChange{Digest: []byte("target"), Manifest: s.runtime.GetManifest()}, &enginepb.DeploymentChange{Digest: []byte("target")})
	}
	for index := range voyageCount {
		s.depositFunds(fmt.Sprint("voyage-", index, "/account"), legCount)
	}
	if seed%4 == 1 {
		s.randomizeAllowances(seed)
	}
	return s
}

func (s *stageSchedule) sendEvent(round int, recipient string) {
	message := &enginepb.Message{Content: &enginepb.MessageContent{Id: fmt.Sprint("proof-", round)}, Digest: make([]byte, 16)}
	switch content := message.Content; s.random.IntN(4) {
	case 0:
		content.Id, content.Address = fmt.Sprint("notice-", round), keyspace.NewAddress(keyspace.Channel, "leg-notices", "notice")
		message.Consumers, message.Ttl = uint32(getConsumerCount(round)), s.random.Int64N(2)*time.Hour.Microseconds()
		if s.random.IntN(3) == 0 {
			content.Payload = []byte{1} // Programs reject the number, so a migration releases their rejected holds.
		}
	case 1:
		content.Id, content.Address = fmt.Sprint("news-", round), keyspace.NewAddress(keyspace.Topic, "leg-news", "news")
	default:
		content.Address, content.HasRecipient = keyspace.NewAddress(keyspace.Channel, "leg-proofs", recipient), true
	}
	entry := s.next[s.getShardMap().GetOwner(message.Content.Address)]
	entry.Messages = append(entry.Messages, message)
}

func (s *stageSchedule) migrateTransaction(id string) {
	home := s.getShardMap().GetHome(id)
	number, _ := s.states[home].FindTransactionNumber(id)
	if t := s.states[home].FindTransaction(number); t != nil && t.CanMigrate() {
		migration, reason := t.CheckReplay(3-t.Deployment, s.runtime.Execute(t.NewReplayTask()))
		if migration == nil {
			s.Fatalf("transaction %q does not migrate to the same code: %s", id, reason)
		}
		s.next[home].Migrations = append(s.next[home].Migrations, migration)
	}
}

func (s *stageSchedule) runRandomRound(round int) {
	const roundDuration = 25_000
	s.time += roundDuration
	for group, entry := range s.next {
		entry.ElapsedTime, s.isCutOff[group] = roundDuration, s.random.IntN(8) == 0
	}
	if round%8 == 0 && round/8 < voyageCount {
		s.startTransaction(fmt.Sprint("voyage-", round/8), "leg", nil, (100+s.random.Int64N(400))*roundDuration)
	}
	id := fmt.Sprint("voyage-", s.random.IntN(voyageCount))
	switch entry, action := s.next[s.getShardMap().GetHome(id)], s.random.IntN(60); {
	case action == 0:
		entry.Cancellations = append(entry.Cancellations, id)
	case action < 3:
		entry.Terminations = append(entry.Terminations, id)
	case action < 15:
		s.migrateTransaction(id)
	case action < 25:
		s.sendEvent(round, id)
	case action == 25 && round > 8*voyageCount: // The owners defer most of these outcomes.
		for index := range voyageCount {
			id := fmt.Sprint("voyage-", index)
			entry := s.next[s.getShardMap().GetHome(id)]
			entry.Terminations = append(entry.Terminations, id)
		}
	}
	s.runRound()
}

// checkVoyage returns the IDs of the messages that its committed stages have received.
func (s *stageSchedule) checkVoyage(id string) map[string]bool {
	last, isReceived, previous := s.recorded[id], map[string]bool{}, &historypb.Outcome{}
	addReceipt := func(outcome *historypb.Outcome) {
		var messageID string
		testkit.RequireNoError(s, payload.Unmarshal(outcome.Result, &messageID))
		if isReceived[messageID] {
			s.Errorf("transaction %q receives the message %q twice", id, messageID)
		}
		isReceived[messageID], previous = true, outcome
	}
	stage := uint32(1)
	for ; s.recorded[keyspace.NewStageID(id, stage)] != nil; stage++ {
		addReceipt(s.recorded[keyspace.NewStageID(id, stage)])
	}
	var abort programpb.Abort
	tables.DecodeMessage(last.SideEffects, &abort)
	followUp := s.recorded[keyspace.NewFollowUpID(id)]
	switch last.ErrorCode {
	case "":
		addReceipt(last)
	case abortcode.Cancelled, abortcode.Terminated, abortcode.Deadline:
		if abort.CommittedStageCount != stage-1 || string(last.Result) != string(previous.Result) {
			s.Errorf("the abort of stage %d of %q has %d committed stages and the result %q", stage, id, abort.CommittedStageCount, last.Result)
		}
	default:
		s.Errorf("stage %d of %q aborts with %s: %s", stage, id, last.ErrorCode, last.ErrorMessage)
	}
	if (followUp != nil) != (abort.FollowUpId != "") || followUp.GetErrorCode() != "" || stage > 1 && (followUp != nil) != (last.ErrorCode != "") {
		s.Errorf("stage %d of %q ends with %q, and has the follow-up {%v}", stage, id, last.ErrorCode, followUp)
	}
	return isReceived
}

func TestStagesActAsOneTransactionInRandomSchedules(t *testing.T) {
	const roundCount = 300
	for seed := range uint64(*stageSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, hasMoves, hasImports := newStageSchedule(t, seed), seed%3 == 1, seed%3 == 2
			for round := range roundCount {
				if hasMoves && round%20 == 0 {
					s.requestRandomMoves(s.random, s.keys)
				}
				if hasImports && round%64 == 63 {
					clear(s.isCutOff)
					s.runUntilIdle() // convertStates reports no outcomes.
					s.convertStates(func(*exportpb.Batch) {})
				}
				s.runRandomRound(round)
			}
			clear(s.isCutOff)
			s.drawAllowances = getDefaultAllowances
			s.finishMoves()
			s.runUntilIdle()
			s.requireMatchingHolds()
			if !hasImports {
				s.requireCacheIndependence(t, s.random)
			}
			s.requireNoLeak()
			receiverCounts := map[string]int{}
			for index := range voyageCount {
				for messageID := range s.checkVoyage(fmt.Sprint("voyage-", index)) {
					receiverCounts[messageID]++
				}
			}
			for round := range roundCount {
				if proofCount, noticeCount := receiverCounts[fmt.Sprint("proof-", round)], receiverCounts[fmt.Sprint("notice-", round)]; proofCount > 1 || noticeCount > getConsumerCount(round) {
					t.Errorf("the proof of round %d has %d receivers, and its notice %d", round, proofCount, noticeCount)
				}
			}
		})
	}
}
