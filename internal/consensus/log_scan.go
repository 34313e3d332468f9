package consensus

// ReadLogPrefix returns the application's payloads in the first maxBytes of the stored log, committed or not. It
// blocks, and must be called in the same loop event as Open.
func (c *Client) ReadLogPrefix(maxBytes uint64) (payloads [][]byte, err error) {
	log := c.node.log
	if log == nil || log.GetLastIndex() < log.GetFirstIndex() {
		return nil, nil
	}
	entries, err := log.GetEntries(log.GetFirstIndex(), log.GetLastIndex()+1, maxBytes)
	for _, stored := range entries {
		data, err := decompressEntry(stored)
		if err != nil {
			return payloads, err
		}
		if data != nil {
			payloads = append(payloads, data)
		}
		if uint64(len(data)) >= maxBytes {
			break
		}
		maxBytes -= uint64(len(data))
	}
	return payloads, err
}
