package leader

import "github.com/gendry-freight/reprise/internal/format/keyspace"

// CheckOwnership returns an error unless shardMap assigns the ID or the key of every write to group.
func (r *Request) CheckOwnership(shardMap *keyspace.ShardMap, group int) (err error) {
	for i := 0; i < len(r.writes) && err == nil; i++ {
		if w := &r.writes[i]; w.message != nil {
			err = shardMap.CheckOwner(w.message.Content.Address, group)
		} else {
			err = shardMap.CheckHome(w.getTransactionID(), group)
		}
	}
	return err
}
