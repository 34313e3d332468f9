package importtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const contractCount, accountCount, rowsPerBatch = 3_000_000, 100_000, 500

func getAccountAddress(number int) []byte {
	return keyspace.NewAddress(keyspace.Counter, "accounts", fmt.Sprint("shipper-", number))
}

// newContract returns a transaction that has reserved an escrow, and waits for a proof.
func newContract(number uint64, random *rand.Rand) *exportpb.Transaction {
	id, selectKind := fmt.Sprint("contract-", random.Uint64()), uint32(programpb.OperationKind_OPERATION_KIND_SELECT)
	wait := &programpb.Operation{Cases: []*programpb.SelectCase{{Address: keyspace.NewAddress(keyspace.Channel, "proofs", id)}}}
	return &exportpb.Transaction{
		Number: number, Id: id, Program: "settle", Deployment: 1, StartTime: 1, Deadline: 2 + random.Int64N(1<<40),
		Input: fmt.Appendf(nil, "%120x", random.Uint64()), Record: fmt.Appendf(nil, "%16x", random.Uint64()),
		OperationCount: 2, Participants: []uint32{0},
		Pending: []*exportpb.PendingOperation{{Id: 1, Kind: selectKind, Digest: random.Uint64(), Groups: []uint32{0}}},
		Holds: []*exportpb.Hold{
			{Kind: uint32(programpb.OperationKind_OPERATION_KIND_RESERVE), Address: getAccountAddress(random.IntN(accountCount)), Amount: 100},
			{Operation: 1, Kind: selectKind, Cases: wire.Encode(wait), Position: contractCount + number},
		},
	}
}

func BenchmarkImportState(b *testing.B) {
	var rows bytes.Buffer
	testkit.RequireNoError(b, exportfile.WriteBatches(&rows, func(add func(*exportpb.Batch) error) error {
		header := &exportpb.Header{FormatVersion: formatversion.Previous, Time: 1, Streams: []*exportpb.Stream{{}}, Deployments: []*exportpb.Deployment{{Number: 1}}}
		testkit.RequireNoError(b, add(&exportpb.Batch{Header: header}))
		batch, random := &exportpb.Batch{}, rand.New(rand.NewPCG(1, 1))
		for number := range accountCount {
			batch.Values = append(batch.Values, &exportpb.Value{Address: getAccountAddress(number), Amount: 1 << 40})
		}
		for number := uint64(1); number <= contractCount; number++ {
			batch.Transactions = append(batch.Transactions, newContract(number, random))
			if number%rowsPerBatch == 0 {
				testkit.RequireNoError(b, add(batch))
				batch.Reset()
			}
		}
		return nil
	}))
	for b.Loop() {
		config := replica.Config{GroupCount: 1, FileSystem: disk.OS{}, Engine: pebblekv.NewEngine(nil), Directory: b.TempDir()}
		_, err := replica.ImportState(config, exportfile.BindSource(bytes.NewReader(rows.Bytes())), filepath.Join(config.Directory, "state"), false)
		testkit.RequireNoError(b, err)
	}
}
