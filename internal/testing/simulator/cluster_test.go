package simulator_test

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestContractSettlesWithoutFaults(t *testing.T) {
	for groupCount := 1; groupCount <= 3; groupCount++ {
		result := simulator.Run(simulator.Options{Seed: 1, GroupCount: groupCount, LogOutput: t.Output()}, func(c *simulator.Cluster) {
			c.Start("deposit", settlement.DepositProgram, settlement.Deposit{Account: "shipper", Amount: 5000}, 0)
			c.WaitForOutcome("deposit")
			c.Start("contract", settlement.SettleProgram, settlement.Contract{Shipper: "shipper", Carrier: "carrier", Base: 700, Escrow: 900}, 0)
			c.Send(&reprisev1.MessageRequest{Id: "proof", Name: settlement.ProofsChannel, Key: []string{"contract"}, Sender: "carrier"})
			if outcome := c.WaitForOutcome("contract"); outcome.ErrorCode != "" {
				t.Errorf("the contract aborted with %s: %s", outcome.ErrorCode, outcome.ErrorMessage)
			}
			var balance int64
			c.Read([]*reprisev1.ReadKey{{Counter: settlement.AccountsCounter, Key: "carrier"}}, func(response *reprisev1.ReadResponse) {
				balance = response.Values[0].Amount
			})
			c.WaitUntil("the carrier has 700", func() bool { return balance == 700 })
		})
		if result.Violation != nil {
			t.Fatalf("%d groups: %v", groupCount, result.Violation)
		}
	}
}
