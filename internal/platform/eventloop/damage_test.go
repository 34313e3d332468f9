package eventloop

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestPanicWithDamagedMemoryEndsRunWithoutFlush(t *testing.T) {
	loop := New()
	loop.Post(func() { panic(platform.ErrDamagedMemory) })
	err := loop.Run(t.Context(), func() { t.Error("the batch was flushed") })
	if !errors.Is(err, platform.ErrDamagedMemory) {
		t.Errorf("Run returns %v, expected ErrDamagedMemory", err)
	}
}
