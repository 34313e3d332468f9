package reprisetest_test

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise"
)

func TestPrivateChannelKeepsTheValuesOfCancelledBranches(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (values []int, _ error) {
		channel := reprise.NewPrivateChannel[int](tx)
		for range 2 {
			tx.Go(func() error {
				values = append(values, channel.Receive())
				return nil
			})
		}
		tx.Go(func() error {
			for value := range 4 {
				channel.Send(value)
			}
			return errors.New("the producer has failed")
		})
		_ = tx.Wait()
		for value := 0; tx.Select(channel.Into(&value), reprise.After(0)) == 0; {
			values = append(values, value)
		}
		return values, nil
	})
	c.Start("id", "p", order{}).RequireCommit([]int{0, 1, 2, 3})
}

func TestValueOfACancelledBranchReachesAnotherWaiter(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		channel := reprise.NewPrivateChannel[int](tx)
		tx.Go(func() error {
			tx.Go(func() error {
				channel.Receive()
				return nil
			})
			tx.Now()
			channel.Send(7)
			return nil
		})
		tx.Now()
		return channel.Receive(), nil
	})
	c.Start("id", "p", order{}).RequireCommit(7)
}
