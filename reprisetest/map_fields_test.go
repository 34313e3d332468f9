package reprisetest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

type droppingPayee struct{ ID int }

type keepingPayee struct {
	ID int
	reprise.UnknownFields
}

type newerPayee struct {
	ID   int
	IBAN string
}

type payeeSet[Payee any] struct {
	Primary, Backup *Payee
	Owner           Payee         `json:",omitzero"`
	ByRank          map[int]Payee `json:"by_rank"`
	Queue           []Payee
}

// updatePayees applies random copies, exchanges, deletions and changes to value. other is the value of another key.
func updatePayees[Payee any](random *rand.Rand, value, other *payeeSet[Payee]) {
	updates := []func(){
		func() { value.Primary = value.Backup },
		func() { value.Primary, value.Backup = value.Backup, new(Payee) },
		func() { value.ByRank[1], value.ByRank[2] = value.ByRank[2], value.ByRank[1] },
		func() { value.ByRank[random.IntN(4)] = *value.Primary },
		func() { delete(value.ByRank, random.IntN(4)) },
		func() { value.Primary = other.Primary },
		func() { value.Primary = &value.Queue[0] },
		func() { value.Owner, *value.Primary = *value.Primary, value.Owner },
		func() { value.Queue = append(value.Queue[1:], value.ByRank[1]) },
		func() { slices.Reverse(value.Queue) },
		func() { reflect.ValueOf(value.Primary).Elem().Field(0).SetInt(random.Int64N(3)) },
	}
	for range 1 + random.IntN(6) {
		updates[random.IntN(len(updates))]()
	}
}

func newPayeeSet(prefix string) payeeSet[newerPayee] {
	return payeeSet[newerPayee]{
		&newerPayee{1, prefix + "1"}, &newerPayee{2, prefix + "2"}, newerPayee{0, prefix + "3"},
		map[int]newerPayee{1: {1, prefix + "4"}, 2: {2, prefix + "5"}}, []newerPayee{{1, prefix + "6"}, {1, prefix + "7"}},
	}
}

func TestUpdateWithUnknownFieldsEqualsThatWithTheCompleteType(t *testing.T) {
	older, newer := reprise.NewMap[string, payeeSet[keepingPayee]]("payees"), reprise.NewMap[string, payeeSet[newerPayee]]("payees")
	c := reprisetest.New(t, reprise.NewProgram("update", func(tx *reprise.Tx, seed uint64) (any, error) {
		value, _, err := older.GetForUpdate(tx, "a")
		other, _, otherErr := older.GetUnlocked(tx, "b")
		for range seed % 20 {
			_, _, _ = older.Get(tx, "a")
		}
		updatePayees(rand.New(rand.NewPCG(seed, 0)), &value, &other)
		return nil, errors.Join(err, otherErr, older.Set(tx, "a", value))
	}))
	c.SetReplayCount(1)
	reprisetest.SetMapValue(c, newer, "b", newPayeeSet("FR"))
	for seed := range uint64(200) {
		expected := newPayeeSet("DE")
		reprisetest.SetMapValue(c, newer, "a", expected)
		c.Start(fmt.Sprint(seed), "update", seed).RequireCommit(nil)
		updatePayees(rand.New(rand.NewPCG(seed, 0)), &expected, new(newPayeeSet("FR")))
		if actual, _ := reprisetest.GetMapValue(c, newer, "a"); !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the stored value is %+v, expected %+v", seed, actual, expected)
		}
	}
}

// newPayeeUpdate returns a program that sets the ID of a stored payee to its input.
func newPayeeUpdate[Payee any](payees reprise.Map[string, Payee]) reprise.Program {
	return reprise.NewProgram("update", func(tx *reprise.Tx, id int64) (any, error) {
		payee, _, err := payees.GetForUpdate(tx, "a")
		reflect.ValueOf(&payee).Elem().Field(0).SetInt(id)
		return nil, errors.Join(err, payees.Set(tx, "a", payee))
	})
}

var (
	droppingPayees = reprise.NewMap[string, droppingPayee]("payee")
	keepingPayees  = reprise.NewMap[string, keepingPayee]("payee")
	newerPayees    = reprise.NewMap[string, newerPayee]("payee")
)

func TestSetThatWouldDropAFieldHoldsUntilAMigration(t *testing.T) {
	c := reprisetest.New(t, newPayeeUpdate(droppingPayees))
	reprisetest.SetMapValue(c, newerPayees, "a", newerPayee{1, "DE1"})
	x := c.Start("x", "update", 2)
	x.RequireOpen()
	c.Deploy(newPayeeUpdate(droppingPayees))
	requireMigrationError(t, x, `would drop the stored field "IBAN" of payee["a"]`)
	c.Deploy(newPayeeUpdate(keepingPayees))
	x.Migrate()
	x.RequireCommit(nil)
	if actual, _ := reprisetest.GetMapValue(c, newerPayees, "a"); actual != (newerPayee{2, "DE1"}) {
		t.Errorf("the stored value is %+v, expected {2 DE1}", actual)
	}
}
