package simulator

import (
	"reflect"
	"strings"
)

// IndexPath is the path of fields from a replica's engine.State to one of its hash indexes.
type IndexPath string

// The indexes that DamageIndex can change.
const (
	IndexOfIDs                IndexPath = "home.transactionNumbers.entries"
	IndexOfTransactions       IndexPath = "home.transactions.Cells.index.entries"
	IndexOfTransactionsOnDisk IndexPath = "home.transactions.Cells.disk.index"
	IndexOfWaiters            IndexPath = "channel.waiters.byAddress.heads"
	IndexOfMessages           IndexPath = "channel.listed.originals.heads"
	IndexOfCachedValues       IndexPath = "shared.Data.cache.items.table"
)

// DamageIndex flips the given bit of the first word of each used entry of an index, in the next event of a
// replica that has loaded its state.
//
// Random schedules do not use it. The positions in these indexes differ between processes, and so does the event that
// meets the damage, so a seed would not reproduce its run.
func (n *Node) DamageIndex(path IndexPath, bit int) {
	n.DamageState(Damage(path)) // This only records the alteration.
	n.Post(0, func() {
		index := reflect.ValueOf(n.state)
		for name := range strings.SplitSeq(string(path), ".") {
			index = getField(index, name)
			if index.Kind() == reflect.Interface {
				index = index.Elem()
			}
		}
		for _, segment := range getField(index, "segments").Seq2() {
			for _, word := range getField(segment, "entries").Seq2() {
				if word.IsZero() {
					continue
				}
				if word.Kind() == reflect.Array {
					word = word.Index(0)
				}
				word.SetUint(word.Uint() ^ 1<<bit)
			}
		}
	})
}
