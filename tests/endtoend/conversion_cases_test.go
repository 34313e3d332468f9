package endtoend

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
)

// orderAccess is the input of the programs of testdata/orders.
type orderAccess struct {
	Key     string
	Length  int
	Padding []byte
}

func (h conversionHarness) requireResult(id string, expected any) {
	h.Helper()
	var result any
	h.requireNoError(h.requireOutcome(id, "").Result.Decode(&result))
	if fmt.Sprint(result) != fmt.Sprint(expected) {
		h.Fatalf("%s has the result %v, expected %v", id, result, expected)
	}
}

func TestConversionWithoutAMajorityHashKeepsServing(t *testing.T) {
	t.Parallel()
	h := startPreviousCluster(t, localcluster.Config{GroupCount: 1}, "orders")
	h.startTransaction("before", "access", orderAccess{Key: "key", Length: 10})
	h.requireResult("before", 0)
	setPrefix := h.restartWithConverterPrefix()
	setPrefix(`printProcessID() { "$@" >/dev/null && printf 'f007%012x\n' $$; }; printProcessID`)
	h.requireCommand(false, "the results differ", "cluster", "upgrade", "--to=7")
	h.startTransaction("aborted", "access", orderAccess{Key: "key", Length: 20})
	h.requireResult("aborted", 10)
	setPrefix("")
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.startTransaction("converted", "access", orderAccess{Key: "key"})
	h.requireResult("converted", 20)
}
