package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// ledger is the model of counters and maps: every committed change, from the moment of its decision.
type ledger struct {
	keys map[string]*keyHistory
	// readKeys lists every key that has a version.
	readKeys    []*reprisev1.ReadKey
	commitCount int
	// depositTotal is the money in all accounts.
	depositTotal int64
}

type keyHistory struct {
	// versions is in order of decision, and balance is the sum of their deltas.
	versions []version
	balance  int64
	// readTimestamp is the highest timestamp at which the key was read.
	readTimestamp int64
}

type version struct {
	transactionID string
	// commitNumber counts the commits of all groups from 1.
	commitNumber     int
	timestamp, delta int64
	value            []byte
}

func (l *ledger) getKey(address []byte) *keyHistory {
	key := l.keys[string(address)]
	if key == nil {
		key = &keyHistory{}
		l.keys[string(address)] = key
	}
	return key
}

func (l *ledger) applyCommit(t *transaction, effects []*programpb.Effect) {
	l.commitCount++
	var createdMoney int64
	for _, effect := range effects {
		isWrite := effect.Kind == programpb.EffectKind_EFFECT_KIND_WRITE
		if !isWrite && effect.Kind != programpb.EffectKind_EFFECT_KIND_ADD {
			continue
		}
		key, timestamp := l.getKey(effect.Address), t.outcome.Timestamp
		name, keyParts := keyspace.SplitAddress(effect.Address)
		if timestamp <= key.readTimestamp {
			Fail(CheckRead, "transaction %q changes %s%q at timestamp %d, after a read at %d has returned", t.id, name, keyParts, timestamp, key.readTimestamp)
		}
		if len(key.versions) == 0 && isWrite {
			l.readKeys = append(l.readKeys, &reprisev1.ReadKey{Map: name, Key: keyParts[0]})
		} else if len(key.versions) == 0 {
			l.readKeys = append(l.readKeys, &reprisev1.ReadKey{Counter: name, Key: keyParts[0]})
		} else if effect.Id != "" {
			key.checkUnlockedWrite(t, effect)
		} else if previous := key.versions[len(key.versions)-1]; isWrite && timestamp <= previous.timestamp {
			Fail(CheckLock, "transaction %q writes %s%q at timestamp %d, after %q wrote it at %d", t.id, name, keyParts, timestamp, previous.transactionID, previous.timestamp)
		}
		key.versions = append(key.versions, version{t.getProgramID(), l.commitCount, timestamp, effect.Delta, effect.Value})
		// An overflow also gives a negative sum.
		key.balance += effect.Delta
		if key.balance < 0 {
			Fail(CheckMoney, "the change of %d by transaction %q leaves %s%q at %d", effect.Delta, t.id, name, keyParts, key.balance)
		}
		if name == settlement.AccountsCounter {
			createdMoney += effect.Delta
		}
	}
	if t.start.Program == settlement.DepositProgram {
		l.depositTotal += createdMoney
	} else if createdMoney != 0 {
		Fail(CheckMoney, "transaction %q changes the sum of the accounts by %d", t.id, createdMoney)
	}
}

// checkUnlockedWrite requires that t is ordered after every write that had committed before its start.
func (key *keyHistory) checkUnlockedWrite(t *transaction, effect *programpb.Effect) {
	for _, v := range key.versions {
		if v.commitNumber <= t.commitCount && v.timestamp >= t.outcome.Timestamp {
			Fail(CheckRead, "transaction %q writes %q at timestamp %d, although %q had written it at %d before its start",
				t.id, effect.Address, t.outcome.Timestamp, v.transactionID, v.timestamp)
		}
	}
}

func (v version) follows(other version) bool {
	return v.timestamp > other.timestamp || v.timestamp == other.timestamp && v.transactionID > other.transactionID
}

// listWriters returns the values that a map entry has had since commitCount commits, the latest last.
func (l *ledger) listWriters(key string, commitCount int) []string {
	writers := []string{""}
	for _, v := range l.getKey(keyspace.NewAddress(keyspace.Map, script.WritersMap, key)).versions {
		if v.commitNumber <= commitCount {
			writers = writers[:0]
		}
		writers = append(writers, v.transactionID)
		if len(v.value) == 0 {
			writers[len(writers)-1] = ""
		}
	}
	return writers
}

// checkProgramReads requires that a locked read is still current at the commit, which excludes lost updates,
// and that any other read includes the commits that preceded the transaction's start.
func (l *ledger) checkProgramReads(t *transaction, report script.Report) {
	for _, read := range report.LockedReads {
		if current := l.listWriters(read.Key, l.commitCount)[0]; read.Writer != current {
			Fail(CheckLock, "transaction %q commits after reading %q from the locked key %q, whose value is %q", t.id, read.Writer, read.Key, current)
		}
	}
	for _, read := range report.UnlockedReads {
		if writers := l.listWriters(read.Key, t.commitCount); !slices.Contains(writers, read.Writer) {
			Fail(CheckRead, "transaction %q read %q from the key %q, expected one of %q", t.id, read.Writer, read.Key, writers)
		}
	}
	for _, read := range report.TallyReads {
		key := l.getKey(keyspace.NewAddress(keyspace.Counter, script.TallyCounter, read.Key))
		var minimum int64
		for _, v := range key.versions {
			if v.commitNumber <= t.commitCount {
				minimum += v.delta
			}
		}
		if read.Amount < minimum || read.Amount > key.balance {
			Fail(CheckRead, "transaction %q read %d from the tally %q, expected %d to %d", t.id, read.Amount, read.Key, minimum, key.balance)
		}
	}
}

// ListKeys returns every counter and map entry that a committed transaction has changed.
func (c *Checker) ListKeys() []*reprisev1.ReadKey { return slices.Clone(c.ledger.readKeys) }

// BeginRead returns the function that checks the response to a read that starts now. The read must see
// exactly the commits up to its timestamp, and those must include every decision that precedes its start,
// whether or not a client has been told.
func (c *Checker) BeginRead(keys []*reprisev1.ReadKey) func(*reprisev1.ReadResponse) {
	commitCount := c.ledger.commitCount
	return func(response *reprisev1.ReadResponse) {
		c.countEvent("read")
		for i, readKey := range keys {
			address := keyspace.NewAddress(keyspace.Counter, readKey.Counter, readKey.Key)
			if readKey.Map != "" {
				address = keyspace.NewAddress(keyspace.Map, readKey.Map, readKey.Key)
			}
			key := c.ledger.getKey(address)
			key.readTimestamp = max(key.readTimestamp, response.Timestamp)
			var amount int64
			var last version
			for _, v := range key.versions {
				if v.timestamp <= response.Timestamp {
					amount += v.delta
					if v.follows(last) {
						last = v
					}
				} else if v.commitNumber <= commitCount {
					Fail(CheckRead, "a read of {%v} at timestamp %d misses transaction %q, which had committed at %d before the read began",
						readKey, response.Timestamp, v.transactionID, v.timestamp)
				}
			}
			if actual := response.Values[i]; actual.Amount != amount || !bytes.Equal(apipayload.GetBytes(actual.Value), last.value) {
				actualJSON, _ := payload.ToJSON(apipayload.GetBytes(actual.Value))
				expectedJSON, _ := payload.ToJSON(last.value)
				Fail(CheckRead, "a read of {%v} at timestamp %d returns %d, %s, expected %d, %s", readKey, response.Timestamp, actual.Amount, actualJSON, amount, expectedJSON)
			}
		}
	}
}

// CheckConservation compares the deposits with a read of ListKeys that no commit has overlapped.
func (c *Checker) CheckConservation(keys []*reprisev1.ReadKey, response *reprisev1.ReadResponse) {
	var total int64
	for i, key := range keys {
		if key.Counter == settlement.AccountsCounter {
			total += response.Values[i].Amount
		}
	}
	if total != c.ledger.depositTotal {
		Fail(CheckMoney, "the accounts hold %d in total, but %d was deposited", total, c.ledger.depositTotal)
	}
}
