package core

import "math/bits"

// Near a limit of the disks, work of a higher priority may use more of their reserve. A transaction's priority rises with its record,
// so work that has used up the space of one priority has given its transactions a higher one. They can then end, which frees space.
const (
	// MinPriorityBytes is the size of the smallest record with a priority. Each doubling adds prioritiesPerDoubling.
	MinPriorityBytes      = 512
	prioritiesPerDoubling = 16
	// MaxRecordPriority is that of a record of limits.MaxRecordBytes.
	MaxRecordPriority = 1 + 11*prioritiesPerDoubling
	// Small work adds little to a record below MaxSmallRecordBytes, so it need not wait for larger transactions. Its answers have
	// MaxRecordPriority. Its steps and fetches have EndPriority, like the last step after a fetch.
	MaxSmallRecordBytes = 4 << 10
	EndPriority         = (MaxRecordPriority + MaxPriority) / 2
	// MaxPriority is that of a small message, which may use all of the space that any work may.
	MaxPriority = 200
)

// GetRecordPriority returns the priority of a transaction whose choice record has recordBytes.
func GetRecordPriority(recordBytes int) int {
	if recordBytes < MinPriorityBytes {
		return 0
	}
	doublingCount := bits.Len(uint(recordBytes/MinPriorityBytes)) - 1
	fraction := (recordBytes>>doublingCount - MinPriorityBytes) * prioritiesPerDoubling / MinPriorityBytes
	return min(1+doublingCount*prioritiesPerDoubling+fraction, MaxRecordPriority)
}

// EstimateRecordBytes returns an upper bound for the argument of GetRecordPriority.
func EstimateRecordBytes(priority int) int {
	return MinPriorityBytes * (prioritiesPerDoubling + priority%prioritiesPerDoubling) / prioritiesPerDoubling << (priority / prioritiesPerDoubling)
}
