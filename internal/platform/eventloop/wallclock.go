package eventloop

import (
	"cmp"
	"fmt"
	"time"
)

// wallClockOffsetText, if the linker sets it to a duration, builds an executable whose replicas see another date.
// The compatibility tests use it to open their fixtures before the stored deadlines have passed.
var wallClockOffsetText string

var wallClockOffset = parseWallClockOffset()

func parseWallClockOffset() time.Duration {
	offset, err := time.ParseDuration(cmp.Or(wallClockOffsetText, "0"))
	if err != nil {
		panic(fmt.Sprintf("eventloop: the linker has set wallClockOffsetText to %q, expected a duration", wallClockOffsetText))
	}
	return offset
}
