package accounts

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The dump of an Table is its length (8 bytes, little-endian), then fields in the Protobuf wire format. An
// address begins an account, and a timestamp ends one of its prepares.
const (
	accountAddressTag        = 1*wire.TagStride + wire.BytesTag
	accountValueTag          = 2*wire.TagStride + wire.BytesTag
	accountPreparedCreditTag = 3*wire.TagStride + wire.VarintTag
	accountRetainCountTag    = 4*wire.TagStride + wire.VarintTag
	accountTransactionTag    = 5*wire.TagStride + wire.VarintTag
	accountTimestampTag      = 6*wire.TagStride + wire.VarintTag
	accountIsUnloadedTag     = 7*wire.TagStride + wire.VarintTag
)

// GetHash implements memory.Container. The data store's hash covers the accounts that are not in use.
func (t *Table) GetHash() uint64 { return t.hash }

// FreezeContent implements memory.Container. It copies the accounts, of which there are about as many as waiters and
// commits in progress.
func (t *Table) FreezeContent() memory.View {
	var buffer []byte
	for _, a := range t.accounts {
		a.verifyChecksum()
		var offset int
		buffer, offset = wire.BeginField(buffer, accountAddressTag)
		buffer = wire.EndField(append(buffer, a.Address...), offset)
		buffer = wire.AppendBytes(buffer, accountValueTag, a.encodeValue(t.currentBuffer[:0]))
		buffer = wire.AppendNumber(buffer, accountPreparedCreditTag, uint64(a.PreparedCredit))
		buffer = wire.AppendNumber(buffer, accountRetainCountTag, uint64(a.retainCount))
		buffer = wire.AppendNumber(buffer, accountIsUnloadedTag, uint64(tables.EncodeFlag(1, a.isUnloaded)))
		for _, item := range a.prepared.items {
			if !item.isRemoved() {
				a.verifyPrepared(&item)
				buffer = wire.AppendNumber(buffer, accountTransactionTag, item.transaction)
				buffer = wire.AppendNumber(buffer, accountTimestampTag, uint64(item.timestamp))
			}
		}
	}
	return tables.BytesView(buffer)
}

// Load implements memory.Container.
func (t *Table) Load(reader *bufio.Reader) error {
	var byteCount int64
	if err := binary.Read(reader, binary.LittleEndian, &byteCount); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, byteCount))
	if err != nil {
		return err
	}
	if int64(len(encoded)) != byteCount || !t.decodeAccounts(encoded) {
		return fmt.Errorf("%w: the %d bytes of the accounts in use do not decode", memory.ErrMalformed, byteCount)
	}
	for _, a := range t.accounts {
		a.stored, a.checksum = a.accountValue, a.computeChecksum()
		t.hash += a.checksum
		t.retainedValueBytes += a.getLargeValueBytes()
	}
	return nil
}

func (t *Table) decodeAccounts(encoded []byte) (isWellFormed bool) {
	var a *Account
	var transaction uint64
	var lastTimestamp int64
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch {
		case reader.Tag == accountAddressTag:
			a, lastTimestamp = t.addAccount(memory.HashKey(reader.Bytes)), 0
		case a == nil:
			return false
		case reader.Tag == accountValueTag:
			a.accountValue, isWellFormed = decodeAccountValue(a.Address, reader.Bytes)
			if !isWellFormed {
				return false
			}
		case reader.Tag == accountPreparedCreditTag:
			a.PreparedCredit = int64(reader.Number)
		case reader.Tag == accountRetainCountTag:
			a.retainCount = int64(reader.Number)
		case reader.Tag == accountIsUnloadedTag:
			a.isUnloaded = true
		case reader.Tag == accountTransactionTag:
			transaction = reader.Number
		case reader.Tag == accountTimestampTag && int64(reader.Number) > lastTimestamp:
			a.AddPrepared(int64(reader.Number), transaction)
			transaction, lastTimestamp = 0, int64(reader.Number)
		default:
			return false
		}
	}
	return !reader.IsMalformed
}

// ExportValue adds the committed part of a value of the data store.
func ExportValue(e *core.Exporter, address, stored []byte) {
	value, isWellFormed := decodeAccountValue(address, stored)
	if kind := keyspace.GetKind(address); !isWellFormed || kind != keyspace.Counter && kind != keyspace.Map {
		e.RecordError(fmt.Errorf("the %d stored bytes at address %q are neither a counter nor a map entry", len(stored), address))
	}
	if value.Amount != 0 || len(value.value) > 0 {
		row := &exportpb.Value{Address: bytes.Clone(address), Amount: value.Amount, Content: value.value}
		core.AddRow(e, &e.Batch.Values, row, len(address)+len(stored))
	}
}

// EncodeRow returns the stored form of row, which is valid until the next use of t.
func (t *Table) EncodeRow(row *exportpb.Value) []byte {
	value := accountValue{Amount: row.Amount, value: row.Content}
	return value.encodeValue(t.currentBuffer[:0])
}
