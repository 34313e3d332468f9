package reprisetest_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

type olderPayee struct{ ID int }

type newerPayee struct {
	ID   int
	IBAN string
}

type payeeSet[Payee any] struct {
	Primary, Backup *Payee
	ByRank          map[int]*Payee `json:"by_rank"`
	Queue           []*Payee
}

func setPayeeID[Payee any](payee *Payee, id int64) { reflect.ValueOf(payee).Elem().Field(0).SetInt(id) }

// listPayeeUpdates returns updates of value that must be refused with olderPayee, and updates that must be accepted.
// other is the value of another key.
func listPayeeUpdates[Payee any](value, other *payeeSet[Payee]) map[bool]map[string]func() {
	return map[bool]map[string]func(){true: {
		"copy":             func() { value.Primary = value.Backup },
		"copy and change":  func() { value.Primary = value.Backup; setPayeeID(value.Primary, 99) },
		"move and refill":  func() { value.Primary, value.Backup = value.Backup, new(Payee); setPayeeID(value.Backup, 99) },
		"exchange":         func() { value.ByRank[1], value.ByRank[2] = value.ByRank[2], value.ByRank[1] },
		"from a slice":     func() { value.Primary = value.Queue[0] },
		"from another key": func() { value.Primary = other.Primary },
	}, false: {
		"equal in place":       func() { setPayeeID(value.Primary, 2) },
		"exchange in place":    func() { setPayeeID(value.Primary, 2); setPayeeID(value.Backup, 1) },
		"copy on write":        func() { value.Primary = new(*value.Primary); setPayeeID(value.Primary, 2) },
		"equal unknown fields": func() { value.Backup = value.ByRank[2] },
		"reversed slice":       func() { slices.Reverse(value.Queue) },
		"dequeued":             func() { value.ByRank[3], value.Queue = value.Queue[0], value.Queue[1:] },
	}}
}

func newPayeeSet(prefix string) payeeSet[newerPayee] {
	return payeeSet[newerPayee]{
		&newerPayee{1, prefix + "1"}, &newerPayee{2, prefix + "2"},
		map[int]*newerPayee{1: {3, prefix + "3"}, 2: {4, prefix + "2"}}, []*newerPayee{{5, prefix + "5"}, {6, prefix + "6"}},
	}
}

// The expected value is that of the same update with a type that declares every field.
func TestReassignedPointerDoesNotGetTheFieldsOfAnotherObject(t *testing.T) {
	older, newer := reprise.NewMap[string, payeeSet[olderPayee]]("payees"), reprise.NewMap[string, payeeSet[newerPayee]]("payees")
	for isRefused, updates := range listPayeeUpdates[olderPayee](nil, nil) {
		for name := range updates {
			t.Run(name, func(t *testing.T) {
				c := newCluster(t, func(tx *reprise.Tx, _ order) (bool, error) {
					value, _, err := older.GetForUpdate(tx, "a")
					other, _, otherErr := older.GetUnlocked(tx, "b")
					listPayeeUpdates(&value, &other)[isRefused][name]()
					return errors.Is(older.Set(tx, "a", value), reprise.ErrUndecodableValue), errors.Join(err, otherErr)
				})
				expected, other := newPayeeSet("DE"), newPayeeSet("FR")
				reprisetest.SetMapValue(c, newer, "a", expected)
				reprisetest.SetMapValue(c, newer, "b", other)
				c.Start("update", "p", nil).RequireCommit(isRefused)
				if !isRefused {
					listPayeeUpdates(&expected, &other)[isRefused][name]()
				}
				if actual, _ := reprisetest.GetMapValue(c, newer, "a"); !reflect.DeepEqual(actual, expected) {
					t.Error("the stored value differs from the update with the complete type")
				}
			})
		}
	}
}

// checkReassignment reads one key getCount times, and reassigns a pointer in the result with the given index. It returns
// an error unless Set leaves the stored value unchanged.
func checkReassignment(t *testing.T, index, getCount int) error {
	older, newer := reprise.NewMap[string, payeeSet[olderPayee]]("payees"), reprise.NewMap[string, payeeSet[newerPayee]]("payees")
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		var values []payeeSet[olderPayee]
		for range getCount {
			value, _, err := older.GetForUpdate(tx, "a")
			if err != nil {
				return "", err
			}
			values = append(values, value)
		}
		values[index].Primary = values[index].Backup
		_ = older.Set(tx, "a", values[index])
		return "", nil
	})
	reprisetest.SetMapValue(c, newer, "a", newPayeeSet("DE"))
	c.Start("update", "p", nil).RequireCommit("")
	if actual, _ := reprisetest.GetMapValue(c, newer, "a"); !reflect.DeepEqual(actual, newPayeeSet("DE")) {
		return fmt.Errorf("result %d of %d: Primary is %+v, expected a refusal", index, getCount, *actual.Primary)
	}
	return nil
}

func TestLaterGetsDoNotHideAReassignedPointer(t *testing.T) {
	testkit.RequireNoError(t, errors.Join(checkReassignment(t, 0, 2), checkReassignment(t, 0, 40),
		checkReassignment(t, 23, 40), checkReassignment(t, 39, 40)))
}

func TestKnownIssueManyRepeatedGetsHideAReassignedPointer(t *testing.T) {
	testkit.ExpectFailure(t, checkReassignment(t, 1, 19))
}
