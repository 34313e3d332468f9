package memory

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestDamagedPointerMapHidesNoValue(t *testing.T) {
	const key = 7
	for name, useMap := range map[string]func(*PointerMap[int]){
		"Get":    func(*PointerMap[int]) {},
		"resize": func(m *PointerMap[int]) { m.resizeSlots(1024) },
	} {
		for bit := range 64 {
			var pointers PointerMap[int]
			pointers.Insert(key, new(1))
			pointers.slots[pointers.findSlot(key)].key ^= 1 << bit
			func() {
				defer func() {
					if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
						t.Fatalf("%s with bit %d flipped has failed with %v, expected ErrDamagedMemory", name, bit, err)
					}
				}()
				useMap(&pointers)
				pointers.Get(key)
			}()
		}
	}
	var pointers PointerMap[int]
	pointers.Insert(key, new(1))
	pointers.count ^= 1
	if pointers.Get(key) == nil {
		t.Error("a damaged count hides the value")
	}
}
