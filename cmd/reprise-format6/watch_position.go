package main

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/client"
)

// watchPosition is a group's part of the cursor of `tx watch`. It follows the first outcomeCount outcomes after cursor,
// since --limit can end a watch within a batch.
type watchPosition struct {
	cursor uint64
	// checksum identifies those outcomes, which a restore may have replaced.
	outcomeCount, checksum uint32
	// received holds the outcomes after cursor that have arrived.
	received      []client.Transaction
	hasFirstBatch bool
}

const watchOffsetFormat = "%d-%08x"

func parseWatchPosition(text string) (position *watchPosition, err error) {
	position = new(watchPosition)
	cursorText, offsetText, hasOffset := strings.Cut(text, "+")
	position.cursor, err = strconv.ParseUint(cursorText, 10, 64)
	if hasOffset && err == nil {
		_, err = fmt.Sscanf(offsetText, watchOffsetFormat, &position.outcomeCount, &position.checksum)
	}
	return position, err
}

func formatWatchPositions(positions []*watchPosition) string {
	texts := make([]string, len(positions))
	for group, position := range positions {
		texts[group] = fmt.Sprint(position.cursor)
		if position.outcomeCount > 0 {
			texts[group] += "+" + fmt.Sprintf(watchOffsetFormat, position.outcomeCount, position.checksum)
		}
	}
	return strings.Join(texts, ",")
}

func computeOutcomeChecksum(outcomes []client.Transaction) uint32 {
	hash := crc32.NewIEEE()
	for _, outcome := range outcomes {
		fmt.Fprintln(hash, outcome.ID, outcome.Status, outcome.Timestamp)
	}
	return hash.Sum32()
}

// setOffset moves the position behind outcomes, which begin at its cursor.
func (p *watchPosition) setOffset(outcomes []client.Transaction) {
	p.outcomeCount, p.checksum = uint32(len(outcomes)), computeOutcomeChecksum(outcomes)
}

// findOffset returns the number of outcomes, which begin at the cursor, that certainly precede the position.
func (p *watchPosition) findOffset(outcomes []client.Transaction) int {
	if count := int(p.outcomeCount); count <= len(outcomes) && computeOutcomeChecksum(outcomes[:count]) == p.checksum {
		return count
	}
	return 0
}

// addBatch reports whether the outcomes after the cursor suffice for findOffset. The batches may be shorter than those
// of the earlier watch. An empty one, except the first, shows that the history has no further outcome.
func (p *watchPosition) addBatch(outcomes []client.Transaction) bool {
	isAtEnd := p.hasFirstBatch && len(outcomes) == 0
	p.received, p.hasFirstBatch = append(p.received, outcomes...), true
	return isAtEnd || len(p.received) >= int(p.outcomeCount)
}
