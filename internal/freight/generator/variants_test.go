package generator

import (
	"bytes"
	"compress/gzip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func newVariantOptions() Options {
	options := NewOptions()
	options.Duration, options.Suspended, options.Shippers, options.Carriers = 2*time.Second, 1000, 10, 10
	return options
}

func TestUniformAccountsHaveEqualShares(t *testing.T) {
	options := newVariantOptions()
	options.HasUniformAccounts = true
	index := generateIndex(t, options)
	for _, name := range []string{"shipper-1", "shipper-10", "carrier-1", "carrier-10"} {
		account, _ := index.AccountNames.Find(name)
		count := countContracts(index, func(contract *trace.Contract) bool {
			return int(contract.Shipper) == account || int(contract.Carrier) == account
		})
		if count < 240 || count > 360 {
			t.Errorf("%s has %d of 3000 contracts; expected about 300", name, count)
		}
	}
}

func TestHotReadsHaveTheirOwnRate(t *testing.T) {
	for _, readRate := range []int{10, 5000} {
		options := newVariantOptions()
		options.HotReadRate, options.Percents.Read = readRate, 0
		index := generateIndex(t, options)
		first, middle := index.Reads.Get(0), index.Reads.Get(readRate)
		if index.Reads.Len() != 2*readRate || middle.At-first.At != trace.Second {
			t.Errorf("rate %d gave %d reads in 2 s, half of them in %v",
				readRate, index.Reads.Len(), middle.At-first.At)
		}
		var names []string
		for _, account := range index.GetReadAccounts(readRate) {
			names = append(names, index.AccountNames.Get(int(account)))
		}
		if !slices.Equal(names, []string{"carrier-1", "carrier-2", "shipper-1", "shipper-2"}) {
			t.Errorf("a hot read has the accounts %q", names)
		}
	}
}

func TestContractsAndProofsCarryVariedDocuments(t *testing.T) {
	options := newVariantOptions()
	options.Rate, options.Suspended, options.DocumentBytes = 100, 100, 4000
	var compressed bytes.Buffer
	compressor, byteCount := gzip.NewWriter(&compressed), 0
	err := trace.Scan(strings.NewReader(generateText(t, options)), func(event *trace.Event) error {
		isExpected := event.Operation == trace.OperationContract || event.Operation == trace.OperationProof
		if isExpected != (len(event.Document) == options.DocumentBytes) {
			t.Errorf("a %s has a document of %d bytes", event.Operation, len(event.Document))
		}
		byteCount += len(event.Document)
		_, err := compressor.Write([]byte(event.Document))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if compressed.Len() < byteCount/5 {
		t.Errorf("%d bytes of documents compress to %d; expected at least a fifth", byteCount, compressed.Len())
	}
}
