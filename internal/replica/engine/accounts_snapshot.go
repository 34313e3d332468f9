package engine

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The dump of an accountTable is its length (8 bytes, little-endian), then fields in the Protobuf wire format. An
// address begins an account, and a timestamp ends one of its prepares.
const (
	accountAddressTag        = 1*wire.TagStride + wire.BytesTag
	accountValueTag          = 2*wire.TagStride + wire.BytesTag
	accountPreparedCreditTag = 3*wire.TagStride + wire.VarintTag
	accountRetainCountTag    = 4*wire.TagStride + wire.VarintTag
	accountTransactionTag    = 5*wire.TagStride + wire.VarintTag
	accountTimestampTag      = 6*wire.TagStride + wire.VarintTag
)

// GetHash implements memory.Container. The data store's hash covers the accounts that are not in use.
func (t *accountTable) GetHash() uint64 { return t.hash }

// FreezeContent implements memory.Container. It copies the accounts, of which there are about as many as waiters and
// commits in progress.
func (t *accountTable) FreezeContent() memory.View {
	var buffer []byte
	for _, a := range t.accounts {
		a.verifyChecksum()
		var offset int
		buffer, offset = wire.BeginField(buffer, accountAddressTag)
		buffer = wire.EndField(append(buffer, a.address...), offset)
		buffer = wire.AppendBytes(buffer, accountValueTag, a.encodeValue(t.currentBuffer[:0]))
		buffer = wire.AppendNumber(buffer, accountPreparedCreditTag, uint64(a.preparedCredit))
		buffer = wire.AppendNumber(buffer, accountRetainCountTag, uint64(a.retainCount))
		for _, item := range a.prepared.items {
			if !item.isRemoved() {
				a.verifyPrepared(&item)
				buffer = wire.AppendNumber(buffer, accountTransactionTag, item.transaction)
				buffer = wire.AppendNumber(buffer, accountTimestampTag, uint64(item.timestamp))
			}
		}
	}
	return accountView(buffer)
}

type accountView []byte

func (v accountView) Dump(writer *bufio.Writer) error {
	if err := binary.Write(writer, binary.LittleEndian, int64(len(v))); err != nil {
		return err
	}
	_, err := writer.Write(v)
	return err
}

func (accountView) Release() {}

// Load implements memory.Container.
func (t *accountTable) Load(reader *bufio.Reader) error {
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
	}
	return nil
}

func (t *accountTable) decodeAccounts(encoded []byte) (isWellFormed bool) {
	var a *account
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
			a.accountValue, isWellFormed = decodeAccountValue(a.address, reader.Bytes)
			if !isWellFormed {
				return false
			}
		case reader.Tag == accountPreparedCreditTag:
			a.preparedCredit = int64(reader.Number)
		case reader.Tag == accountRetainCountTag:
			a.retainCount = int64(reader.Number)
		case reader.Tag == accountTransactionTag:
			transaction = reader.Number
		case reader.Tag == accountTimestampTag && int64(reader.Number) > lastTimestamp:
			a.addPrepared(int64(reader.Number), transaction)
			transaction, lastTimestamp = 0, int64(reader.Number)
		default:
			return false
		}
	}
	return !reader.IsMalformed
}
