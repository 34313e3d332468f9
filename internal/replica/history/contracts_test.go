package history

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// contractSource produces blocks like those of the freight example's standard profile, at 50,000 contracts per second.
type contractSource struct {
	noise              *rand.ChaCha8
	random             *rand.Rand
	shippers, carriers *rand.Zipf
	messageTTL         time.Duration
	startTime          int64
	contractCount      int
	sequence, hash     uint64
}

func newContractSource(messageTTL time.Duration) *contractSource {
	noise := rand.NewChaCha8([32]byte{})
	random := rand.New(noise)
	return &contractSource{
		noise: noise, random: random, messageTTL: messageTTL, startTime: 1.8e15,
		shippers: rand.NewZipf(random, 1.205, 1, 900_000), carriers: rand.NewZipf(random, 1.205, 1, 100_000),
	}
}

func formatUUID(prefix string, number int) string {
	value, text := xxh3.Hash128Seed([]byte(prefix), uint64(number)).Bytes(), append(make([]byte, 0, 64), prefix...)
	for _, group := range [...][]byte{value[:4], value[4:6], value[6:8], value[8:10], value[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	return string(text)
}

func getContractID(number int) string { return formatUUID("c", number) }

func appendCBORText(target []byte, text string) []byte {
	if len(text) < 24 {
		return append(append(target, 0x60|byte(len(text))), text...)
	}
	return append(append(target, 0x78, byte(len(text))), text...)
}

// appendCBORNumber appends a map entry whose value is at least 24.
func appendCBORNumber(target []byte, key string, value int64) []byte {
	target = appendCBORText(target, key)
	switch {
	case value < 1<<8:
		return append(target, 0x18, byte(value))
	case value < 1<<16:
		return binary.BigEndian.AppendUint16(append(target, 0x19), uint16(value))
	}
	return binary.BigEndian.AppendUint32(append(target, 0x1a), uint32(value))
}

func (s *contractSource) createBlock(contractCount int) *historypb.Block {
	s.sequence++
	block := &historypb.Block{Sequence: s.sequence, Time: s.startTime + 20*int64(s.contractCount), PreviousHash: s.hash}
	for range contractCount {
		s.addContract(block)
	}
	block.DetailsHash = historyhash.HashDetails(block)
	s.hash = historyhash.HashBlock(block)
	return block
}

func (s *contractSource) addContract(block *historypb.Block) {
	const payloadTag = "\xd9\xe5\xa1"
	lanes := [...]string{"CNSHA-NLRTM", "SGSIN-DEHAM", "USLAX-JPYOK", "BRSSZ-BEANR", "INNSA-GBFXT", "KRPUS-USSEA"}
	shipper := "shipper-" + strconv.FormatUint(1+s.shippers.Uint64(), 10)
	carrier := "carrier-" + strconv.FormatUint(1+s.carriers.Uint64(), 10)
	base, fuel, price := 20_000+s.random.Int64N(100_000), 50+s.random.Int64N(450), 100+s.random.Int64N(101)
	payout, noise := base+fuel*price, make([]byte, 80)
	_, _ = s.noise.Read(noise)

	selected := &programpb.Choice{
		Operation: 1, Kind: 2, Digest: s.random.Uint64(), MessageId: formatUUID("p", s.contractCount), Sender: carrier,
	}
	input := appendCBORNumber(append(make([]byte, 0, 160), payloadTag+"\xa6"...), "base", base)
	input = appendCBORText(appendCBORText(input, "lane"), lanes[s.random.IntN(len(lanes))])
	input = appendCBORNumber(input, "escrow", base+200*fuel+s.random.Int64N(10_000))
	if s.random.IntN(20) == 0 {
		input = appendCBORText(appendCBORText(input, "voyage"), formatUUID("v", s.contractCount))
		input[len(payloadTag)]++
		selected.CaseIndex, selected.Number = 1, int64(s.contractCount)
	}
	for _, text := range [...]string{"carrier", carrier, "shipper", shipper} {
		input = appendCBORText(input, text)
	}
	reply := append(strconv.AppendInt([]byte(`{"price":`), price, 10), '}')
	record := &programpb.Record{Choices: []*programpb.Choice{{Kind: 1, Digest: s.random.Uint64()}, selected, {
		Operation: 2, Kind: 3, Digest: s.random.Uint64(), Value: reply, Number: 200, Signature: noise[:64], StrictBody: true,
	}}}
	result := appendCBORNumber([]byte(payloadTag+"\xa1"), "payout", payout)
	completion := &programpb.Completion{Result: result, Effects: []*programpb.Effect{
		{Kind: 1, Address: []byte("caccounts\xff" + carrier), Delta: payout},
		{Kind: 1, Address: []byte("caccounts\xff" + shipper), Delta: -payout},
	}}
	block.Audits = append(block.Audits, wire.Encode(&historypb.Audit{
		Program: "settle", Deployment: []byte("0123456789abcdefghijklmnopqrstuv"), Input: input, Record: wire.Encode(record),
		Completion: wire.Encode(completion), Attesters: 31, StartTime: block.Time - int64(s.random.ExpFloat64()*60e6),
	}))
	block.Outcomes = append(block.Outcomes, &historypb.Outcome{
		Id: getContractID(s.contractCount), Timestamp: block.Time + int64(len(block.Outcomes)), Result: result,
	})
	block.Messages = append(block.Messages, &historypb.MessageReceipt{
		Digest: noise[64:], ExpiryTime: block.Time + s.messageTTL.Microseconds(), ContentDigest: 12363696039452112576,
	})
	s.contractCount++
}

func TestContractsStayWithinTheirDiskBudget(t *testing.T) {
	g, source := newGroup(t, 1), newContractSource(time.Hour)
	g.retention = time.Hour
	for range 300 {
		g.blocks = append(g.blocks, source.createBlock(100))
	}
	g.time = g.blocks[len(g.blocks)-1].Time
	r := g.startSyncedReplica(0)
	requireSize := func(maxBytesPerContract int64) {
		t.Helper()
		var totalBytes int64
		for _, file := range r.machine.GetDisk().ListFiles() {
			totalBytes += file.Size
		}
		if actual := totalBytes / int64(source.contractCount); actual >= maxBytesPerContract {
			t.Fatalf("a contract takes %d bytes, expected less than %d", actual, maxBytesPerContract)
		}
	}
	r.advanceBlockTime(0)
	r.restartAt(g.getLastSequence())
	r.checkContents(g.blocks)
	requireSize(170)
	r.advanceBlockTime(3)
	requireSize(32)
}
