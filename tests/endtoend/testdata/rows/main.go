// Command rows serves programs whose rows are large, or stay decoded for long.
package main

import "github.com/gendry-freight/reprise"

var (
	proofs = reprise.NewChannel[int]("proofs")
	tariff = reprise.NewMap[string, int]("tariff")
	bank   = reprise.NewEndpoint[string, string]("bank")
)

func measureDocument(_ *reprise.Tx, document []byte) (int, error) { return len(document), nil }

func awaitProof(tx *reprise.Tx, document []byte) (int, error) {
	proofs.Key(tx.ID()).Receive(tx)
	return len(document), nil
}

func awaitProofInSecondStage(tx *reprise.Tx, document []byte) (int, error) {
	return 1, tx.Continue("await-proof", document)
}

func holdSharedLocks(tx *reprise.Tx, keys []string) (int, error) {
	if _, err := tariff.GetMany(tx, keys...); err != nil {
		return 0, err
	}
	return awaitProof(tx, nil)
}

// payAndConflict is held after its participants have prepared, because the ID of its child is in use.
func payAndConflict(tx *reprise.Tx, keys []string) (int, error) {
	if _, err := tariff.GetMany(tx, keys...); err != nil {
		return 0, err
	}
	_, err := bank.Fetch(tx, tx.ID())
	tx.Start(reprise.StartRequest{ID: keys[0], Program: "measure", Input: []byte(tx.ID())})
	return 0, err
}

func main() {
	reprise.Serve(
		reprise.NewProgram("measure", measureDocument), reprise.NewProgram("await-proof", awaitProof),
		reprise.NewProgram("await-proof-in-second-stage", awaitProofInSecondStage),
		reprise.NewProgram("hold-shared-locks", holdSharedLocks), reprise.NewProgram("pay-and-conflict", payAndConflict),
	)
}
