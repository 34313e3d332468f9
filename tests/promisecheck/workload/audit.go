package workload

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const auditCount = 60

// VerifyAudits records the export and the offline verification of random finished transactions, apart from those of the
// faulty programs. Call it after RecordFinalState.
func (w *Workload) VerifyAudits() error {
	directory, err := os.MkdirTemp("", "promise-check-audit-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var ids []string
	w.mutex.Lock()
	for len(ids) < auditCount {
		id := chooseElement(w.finishedIDs)
		if program := w.starts[id].Program; program != schema.DivergeProgram && program != schema.MisbehaveProgram {
			ids = append(ids, id)
		}
	}
	w.mutex.Unlock()
	transactions, err := w.lookUpTransactions(w.getClientRoute(), record.Query, ids...)
	for index := 0; index < len(transactions) && err == nil; index++ {
		err = w.verifyAudit(transactions[index], filepath.Join(directory, strconv.Itoa(index)))
	}
	return err
}

// verifyAudit exports transaction to path and verifies it. A commit is also verified with another ID, and a contract's commit
// with the wrong keys. It returns only the errors that are not in the record.
func (w *Workload) verifyAudit(transaction client.Transaction, path string) error {
	id, audit := transaction.ID, transaction.Audit
	if w.writer.RecordCommand(record.VerifyAudit, "export "+id, record.Success, func() error { return w.operator.RunCommand("export", id, "--output", path) }) != nil {
		return nil
	}
	verify := func(subject string, expected record.Expectation, flags ...string) {
		arguments := []string{"verify", path, "--executable", w.executablePaths[audit.GetDeployment()]}
		if audit.GetHash() != "" {
			outcome := string(transaction.Status)
			if transaction.ErrorCode != "" {
				outcome += ":" + transaction.ErrorCode
			}
			arguments = append(arguments, "--hash", audit.GetHash(), "--outcome", outcome)
		}
		_ = w.writer.RecordCommand(record.VerifyAudit, subject+" "+id, expected, func() error {
			return getError(operator.RunExecutable(w.operator.Binary, append(arguments, flags...)...))
		})
	}
	keyFlags := formatKeyFlags(feed.GetPublicKey(feed.FirstKey), feed.GetPublicKey(feed.SecondKey))
	verify("verify", record.Success, keyFlags...)
	if transaction.Status != client.StatusCommitted {
		return nil
	}
	if audit.GetProgram() == schema.SettleProgram {
		verify("verify with another key", record.Failure, formatKeyFlags(feed.GetForgedPublicKey())...)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, bytes.ReplaceAll(content, []byte(strconv.Quote(id)), []byte(strconv.Quote(id+"0"))), 0o600)
	}
	if err == nil {
		verify("verify with another ID", record.Failure, keyFlags...)
	}
	return err
}

func formatKeyFlags(publicKeys ...string) (flags []string) {
	for _, endpoint := range []string{schema.IdempotentFeed, schema.AtMostOnceFeed, schema.ConfirmFeed} {
		for _, key := range publicKeys {
			flags = append(flags, fmt.Sprintf("--public-key=%s=%s", endpoint, key))
		}
	}
	return flags
}
