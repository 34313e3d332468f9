package bankcheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

// shipment is one run of a transaction with stages, messages with a recipient, and a follow-up that inherits its escrow.
type shipment struct {
	schema.Shipment
	ctx    context.Context
	client *client.Client
	// abortCode selects Cancel or Terminate, which follows the proofs. It is empty for neither.
	abortCode string
	// earlyProofCount of the proofCount proofs precede the start, in reverse order.
	proofCount, earlyProofCount int
	abortDelay                  time.Duration
}

// runShipment returns an error for the first answer or balance that differs from the expected one.
func (c *check) runShipment(random *rand.Rand, id string) error {
	ctx, cancel := context.WithTimeout(c.ctx, contractTimeout)
	defer cancel()
	s := &shipment{
		Shipment: schema.Shipment{ID: id, LegCount: 1 + random.IntN(4)}, ctx: ctx, client: c.client,
		abortCode: drawElement(random, "", abortcode.Cancelled, abortcode.Terminated), abortDelay: drawDuration(random, 30*time.Millisecond),
	}
	s.proofCount = s.LegCount
	if s.abortCode != "" {
		s.proofCount = random.IntN(s.LegCount + 1)
	}
	s.earlyProofCount = random.IntN(s.proofCount + 1)
	err := s.startAndSendProofs()
	if err == nil {
		err = s.finishAndVerify()
	}
	if err != nil {
		return fmt.Errorf("shipment %s with %d legs, %d proofs and the abort code %q: %w", id, s.LegCount, s.proofCount, s.abortCode, err)
	}
	return nil
}

func (s *shipment) runTransaction(id, program string, input any) (client.Transaction, error) {
	if _, err := s.client.Start(s.ctx, client.StartRequest{ID: id, Program: program, Input: input}); err != nil {
		return client.Transaction{}, err
	}
	return s.client.Wait(s.ctx, id)
}

func (s *shipment) sendProof(leg int) error {
	number := strconv.Itoa(leg)
	_, err := s.client.Send(s.ctx, client.Message{ID: number, Name: "proofs", Recipient: s.ID, Attributes: map[string]string{"leg": number}})
	return err
}

func (s *shipment) startAndSendProofs() error {
	_, err := s.runTransaction(s.ID+"/deposit", "deposit", map[string]int64{schema.ShipperAccount + s.ID: s.GetEscrow()})
	for leg := s.earlyProofCount; leg > 0; leg-- {
		err = errors.Join(err, s.sendProof(leg))
	}
	_, startErr := s.client.Start(s.ctx, client.StartRequest{ID: s.ID, Program: "ship", Input: s.Shipment})
	for leg := s.earlyProofCount + 1; leg <= s.proofCount; leg++ {
		err = errors.Join(err, s.sendProof(leg))
	}
	return errors.Join(err, startErr)
}

// endShipment returns the outcome, which must agree with the answer to Cancel or Terminate.
func (s *shipment) endShipment() (client.Transaction, error) {
	time.Sleep(s.abortDelay)
	expectedCode := s.abortCode
	var abortErr error
	switch s.abortCode {
	case abortcode.Cancelled:
		_, abortErr = s.client.Cancel(s.ctx, s.ID)
	case abortcode.Terminated:
		_, abortErr = s.client.Terminate(s.ctx, s.ID)
	}
	if errors.Is(abortErr, client.ErrFailedPrecondition) {
		expectedCode, abortErr = "", nil
	}
	outcome, err := s.client.Wait(s.ctx, s.ID)
	if err == nil && outcome.ErrorCode != expectedCode {
		err = fmt.Errorf("the outcome is %+v, expected the code %q", outcome, expectedCode)
	}
	return outcome, errors.Join(abortErr, err)
}

// countPaidLegs returns the number of stages that have committed.
func (s *shipment) countPaidLegs(outcome client.Transaction) (int, error) {
	if outcome.Status == client.StatusCommitted {
		return s.LegCount, nil
	}
	var stageIDs []string
	for stage := range s.LegCount {
		stageIDs = append(stageIDs, client.GetStageID(s.ID, stage+1))
	}
	stages, err := s.client.Lookup(s.ctx, stageIDs...)
	return len(slices.DeleteFunc(stages, func(stage client.Transaction) bool { return stage.Status != client.StatusCommitted })), err
}

func (s *shipment) finishAndVerify() error {
	outcome, err := s.endShipment()
	if err != nil {
		return err
	}
	competitor, competitorErr := s.runTransaction(s.ID+"/competitor", "take-balance", s.ID)
	paidCount, err := s.countPaidLegs(outcome)
	if err := errors.Join(competitorErr, err); err != nil {
		return err
	}
	isTerminated := outcome.ErrorCode == abortcode.Terminated
	if paidCount > s.proofCount || paidCount < s.proofCount && !isTerminated {
		return fmt.Errorf("%d legs are paid, expected %d", paidCount, s.proofCount)
	}
	var fee, takenAmount int64
	payout := int64(paidCount) * schema.LegPrice
	// Only Terminate can precede the first call of StartOnAbort.
	if outcome.Status == client.StatusAborted && (outcome.FollowUpID != "" || paidCount > 0 || !isTerminated) {
		followUp, err := s.client.Wait(s.ctx, outcome.FollowUpID)
		if err != nil || followUp.Result.String() != fmt.Sprint(s.GetEscrow()-payout) {
			return errors.Join(fmt.Errorf("the follow-up after %d legs is %+v, expected the result %d", paidCount, followUp, s.GetEscrow()-payout), err)
		}
		fee = schema.Fee
	}
	if competitor.Status == client.StatusCommitted {
		err = competitor.Result.Decode(&takenAmount)
	}
	return errors.Join(err, s.verifyLateProofIsRefused(), s.verifyBalances(payout, fee, takenAmount))
}

func (s *shipment) verifyLateProofIsRefused() error {
	err := s.sendProof(s.LegCount + 1)
	for errors.Is(err, client.ErrOutcomeUnknown) && s.ctx.Err() == nil {
		err = s.sendProof(s.LegCount + 1)
	}
	if !errors.Is(err, client.ErrFailedPrecondition) {
		return errors.Join(errors.New("a proof after the end did not get failed_precondition"), err)
	}
	return nil
}

func (s *shipment) verifyBalances(payout, fee, takenAmount int64) error {
	var keys []client.ReadKey
	for _, prefix := range []string{schema.CarrierAccount, schema.FeeAccount, schema.ShipperAccount} {
		keys = append(keys, client.ReadKey{Counter: "ledger", Key: prefix + s.ID})
	}
	snapshot, err := s.client.Read(s.ctx, keys...)
	if err != nil {
		return err
	}
	for index, expected := range []int64{payout, fee, s.GetEscrow() - payout - fee - takenAmount} {
		if actual := snapshot.Values[index].Amount; actual != expected {
			return fmt.Errorf("%s has the balance %d, expected %d", keys[index].Key, actual, expected)
		}
	}
	return nil
}
