package simulator

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// StorageDefect is a planted software defect of a node. Unlike a fault, it can affect all replicas in the same way,
// and every file has a valid checksum. The checks allow no rebuild for it, unless AllowRebuild is called.
type StorageDefect struct {
	// AltersCheckpoints adds a key to each checkpoint of the data store that the node writes.
	AltersCheckpoints bool
	// AltersLoadedCheckpoints adds a key to each checkpoint that the node loads.
	AltersLoadedCheckpoints bool
	// LostAccount, unless empty, is deleted after a snapshot has been loaded and verified, so the log replays differently.
	LostAccount string
	// AccountLostAtDecision, unless empty, is deleted before each entry with a decision, so all earlier entries replay alike.
	AccountLostAtDecision string
}

// surplusKey has the format of the data store's keys, and belongs to no address.
var surplusKey = []byte{1, 0, 0, 0}

// AllowRebuild tells the checks that the node may discard its data once.
func (n *Node) AllowRebuild() { n.isRebuildAllowed = true }

// Checkpoint implements kv.Database.
func (d checkedDatabase) Checkpoint(directory string) error {
	if !d.node.StorageDefect.AltersCheckpoints {
		return d.Database.Checkpoint(directory)
	}
	return errors.Join(addSurplusKey(d), d.Database.Checkpoint(directory), d.Write([]kv.Mutation{{Key: surplusKey}}))
}

func addSurplusKey(database kv.Database) error {
	return database.Write([]kv.Mutation{{Key: surplusKey, Value: []byte{1}}})
}

func (n *Node) alterLoadedCheckpoint(database kv.Database, err error) (kv.Database, error) {
	if err == nil && n.StorageDefect.AltersLoadedCheckpoints {
		err = addSurplusKey(database)
	}
	return database, err
}

func (n *Node) alterLoadedState() {
	if account := n.StorageDefect.LostAccount; account != "" {
		n.loss.alteration = alteredState
		n.data.Put(newAccountAddress(account), nil)
	}
}

func (n *Node) alterStateBeforeEntry(data []byte) {
	if account := n.StorageDefect.AccountLostAtDecision; account != "" && len(decodeEntry(data).Decisions) > 0 {
		n.loss.alteration = alteredState
		n.data.Put(newAccountAddress(account), nil)
	}
}
