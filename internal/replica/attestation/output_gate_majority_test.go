package attestation

import "testing"

func TestInitialMajorityAppliesOnlyToFirstConfirmation(t *testing.T) {
	gate := NewOutputGate(8, func() uint64 { return 0 })
	gate.RequireInitialMajority()
	gate.HandleApplied(1, 100)
	gate.ReceivePeerConfirmation(1, 1, 100)
	gate.ReceivePeerConfirmation(1, 1, 100)
	gate.ReceivePeerConfirmation(2, 1, 999)
	if gate.IsConfirmed(1) {
		t.Fatal("entry 1 is confirmed by one peer, expected two")
	}
	gate.ReceivePeerConfirmation(3, 1, 100)
	if !gate.IsConfirmed(1) {
		t.Fatal("entry 1 is not confirmed by two peers")
	}
	gate.HandleApplied(2, 200)
	gate.ReceivePeerConfirmation(1, 2, 200)
	if !gate.IsConfirmed(2) {
		t.Error("entry 2 is not confirmed by one peer")
	}
}
