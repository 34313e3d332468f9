package consensus

import "go.etcd.io/raft/v3/raftpb"

// ReadLogPrefix returns the application's payloads in the first maxBytes of the stored log, committed or not. It
// blocks, and must be called in the same loop event as Open.
func (n *Node) ReadLogPrefix(maxBytes uint64) (payloads [][]byte, err error) {
	if n.log == nil || n.log.GetLastIndex() < n.log.GetFirstIndex() {
		return nil, nil
	}
	entries, err := n.log.GetEntries(n.log.GetFirstIndex(), n.log.GetLastIndex()+1, maxBytes)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			payloads = append(payloads, entry.Data)
		}
	}
	return payloads, err
}
