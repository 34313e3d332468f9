package reprisetest_test

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestMessageWithRecipient(t *testing.T) {
	c := reprisetest.New(t, reprise.NewProgram("poll", func(tx *reprise.Tx, key string) (bool, error) {
		tx.Sleep(30 * oneDay)
		return tx.Select(voyageSignals.Key(key), reprise.After(0)) == 0, nil
	}), reprise.NewProgram("wait", func(tx *reprise.Tx, key string) (string, error) {
		return voyageSignals.Key(key).Receive(tx).Value, nil
	}))
	other := c.Start("other", "wait", "early")
	for _, id := range []string{"early", "late"} {
		reprisetest.SendTo(c, voyageSignals, id, "", reprise.WithTTL(time.Hour), reprise.WithMessageID("first"))
	}
	early := c.Start("early", "poll", "early")
	c.SkipTime(time.Hour)
	late := c.Start("late", "poll", "late")
	early.RequireCommit(true)
	late.RequireCommit(false)
	other.RequireOpen()

	reprisetest.SendTo(c, voyageSignals, "early", "", reprise.WithMessageID("first")) // A retry stays a duplicate.
	other.Cancel()
	for _, id := range []string{"early", "other"} {
		if err := reprisetest.TrySendTo(c, voyageSignals, id, ""); err == nil || !strings.Contains(err.Error(), "has ended") {
			t.Errorf("the message to %q returns %v, expected a refusal", id, err)
		}
	}
}
