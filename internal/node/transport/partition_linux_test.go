package transport

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// setPacketLoss makes the kernel silently drop, or accept again, all packets for one of the test's sockets.
func setPacketLoss(t testing.TB, socket any, isLost bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}
	if isLost {
		filter.K = 0
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
	}))
	testkit.RequireNoError(t, err)
}

// measureRecovery partitions two nodes while one sends heartbeats, heals the partition once
// isHealingDue returns true, and returns the time from then until a message arrives.
func measureRecovery(t testing.TB, isHealingDue func(sender *testNode, elapsed time.Duration) bool) time.Duration {
	cluster := newTopology(t, 1)
	sender, receiver := startNode(t, cluster, firstID, nil), startNode(t, cluster, secondID, nil)
	sender.sendText(secondID, "connect")
	receiver.expectText(t, firstID, "connect")
	sockets := []any{receiver.config.Listener, inspectLink(receiver, firstID, (*link).getConnectionLocked).socket}
	for _, socket := range sockets {
		setPacketLoss(t, socket, true)
	}
	startTime := time.Now()
	testkit.WaitUntil(t, "healing is due", func() bool {
		sender.sendText(secondID, "heartbeat")
		return isHealingDue(sender, time.Since(startTime))
	})
	if len(receiver.deliveries) > 0 {
		t.Fatal("a message crossed the partition")
	}
	for _, socket := range sockets {
		setPacketLoss(t, socket, false)
	}
	healTime := time.Now()
	testkit.WaitUntil(t, "a message arrives", func() bool {
		sender.sendText(secondID, "heartbeat")
		return len(receiver.deliveries) > 0
	})
	recoveryTime := time.Since(healTime)
	receiver.sendText(firstID, "reply")
	sender.expectText(t, secondID, "reply")
	return recoveryTime
}

func TestSilentPartitionReplacesTheConnection(t *testing.T) {
	t.Parallel()
	measureRecovery(t, func(sender *testNode, _ time.Duration) bool {
		return inspectLink(sender, secondID, func(l *link) bool { return l.isDialing })
	})
}

func BenchmarkRecoveryAfterSilentPartition(b *testing.B) {
	for _, milliseconds := range []time.Duration{700, 1600, 2400, 3400, 7000} {
		duration := milliseconds * time.Millisecond
		b.Run(duration.String(), func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				worst = max(worst, measureRecovery(b, func(_ *testNode, elapsed time.Duration) bool { return elapsed > duration }))
			}
			b.ReportMetric(float64(worst.Milliseconds()), "recovery-ms")
		})
	}
}
