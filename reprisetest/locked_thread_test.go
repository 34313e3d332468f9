package reprisetest_test

import (
	"runtime"
	"testing"

	"github.com/gendry-freight/reprise"
)

func TestCallerMayLockItsThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread() // The replays at the end of the test run without the lock.
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		tx.Go(func() error { return nil })
		return 7, tx.Wait()
	})
	c.Start("id", "p", order{}).RequireCommit(7)
}
