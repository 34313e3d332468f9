package exportfile

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

var sampleBatches = []*exportpb.Batch{
	{Header: &exportpb.Header{FormatVersion: 4, GroupCount: 2}},
	{Values: []*exportpb.Value{{Address: []byte("counter"), Amount: 7}}},
	{Transactions: []*exportpb.Transaction{{Number: 1, Id: "first"}, {Number: 2, Id: "second"}}},
}

func encodeSample(t *testing.T) []byte {
	var file bytes.Buffer
	err := WriteBatches(&file, func(add func(*exportpb.Batch) error) (err error) {
		for _, batch := range sampleBatches {
			err = errors.Join(err, add(batch), add(&exportpb.Batch{}))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func decodeFile(file []byte) (batches []*exportpb.Batch, err error) {
	err = ReadBatches(bytes.NewReader(file), func(batch *exportpb.Batch) error {
		batches = append(batches, batch)
		return nil
	})
	return batches, err
}

func TestFileKeepsEveryBatchWithRows(t *testing.T) {
	batches, err := decodeFile(encodeSample(t))
	if err != nil || !slices.EqualFunc(batches, sampleBatches, func(a, b *exportpb.Batch) bool { return proto.Equal(a, b) }) {
		t.Fatalf("read %v with error %v, expected %v", batches, err, sampleBatches)
	}
}

func TestEveryTruncationAndChangedByteIsDetected(t *testing.T) {
	file := encodeSample(t)
	for offset := range file {
		if _, err := decodeFile(file[:offset]); !errors.Is(err, ErrMalformed) {
			t.Errorf("the first %d bytes give error %v, expected ErrMalformed", offset, err)
		}
		damaged := bytes.Clone(file)
		damaged[offset] ^= 0x40
		if _, err := decodeFile(damaged); !errors.Is(err, ErrMalformed) {
			t.Errorf("a change at offset %d gives error %v, expected ErrMalformed", offset, err)
		}
	}
}
