package endtoend

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestCommandsUseTheRealTimeWhileTimersLag(t *testing.T) {
	t.Parallel()
	const downtime, addedDuration = 4 * time.Second, time.Second
	d, backupDirectory := startRefundDrill(t, topology.Archive{}), t.TempDir()
	d.selectMethod("old", "ledger")
	d.startSettlement("later", 0) // The cut follows the old message.
	d.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	time.Sleep(downtime)
	d.restoreBackup(backupDirectory)

	// The timer clock stands still, so the message gets the time of the backup.
	sendTime := time.Now()
	d.selectMethod("fresh", "ledger")
	filter := &reprisev1.MessageFilter{AcceptedBeforeMicros: sendTime.Add(-downtime / 2).UnixMicro()}
	page, err := d.client.ListMessages(d.ctx, &reprisev1.ListMessagesRequest{Filter: filter})
	d.requireNoError(err)
	if len(page.Messages) != 1 || page.Messages[0].Key.Key[0] != "old" {
		t.Errorf("the messages from before the restore are %v, expected only the old one", page.Messages)
	}
	d.requireCommand(true, "Deleted messages: 1,", "message", "delete", "--channel", "methods", "--key", "old", "--older-than", downtime.String())

	// The clock will run at double speed, and pass both deadlines before it has caught up.
	getDeadline := func() time.Time {
		description, err := d.client.DescribeTransaction(d.ctx, "extended")
		d.requireNoError(err)
		return time.UnixMicro(description.Summary.DeadlineMicros)
	}
	d.startSettlement("extended", time.Second)
	previous := getDeadline()
	d.requireCommand(true, "Extended 1 deadlines", "tx", "extend", "extended", "--by", addedDuration.String())
	if distance := getDeadline().Sub(previous); (distance - 2*addedDuration).Abs() > time.Millisecond {
		t.Errorf("the deadline has moved by %v on the timer clock, expected %v", distance, 2*addedDuration)
	}
}
