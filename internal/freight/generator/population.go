package generator

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// zipfExponent gives the first of 100,000 accounts 20% of the draws.
	zipfExponent = 1.205
	longDeadline = 48 * 3600 * trace.Second
	// maxEscrow is above every escrow that deriveContract draws.
	maxEscrow = 250_000
	// maxIDBytes covers the prefix, the kind and a UUID.
	maxIDBytes = maxPrefixBytes + 40
)

// ContractIDPrefix follows Options.Prefix in every contract ID.
const ContractIDPrefix = "c-"

var lanes = []string{"CNSHA-NLRTM", "SGSIN-DEHAM", "USLAX-JPYOK", "BRSSZ-BEANR", "INNSA-GBFXT", "KRPUS-USSEA"}

// population derives IDs and contracts from serial numbers, so a suspended contract costs the generator 8 bytes.
type population struct {
	seed                       uint64
	shard                      trace.Shard
	prefix, distantVoyage      string
	voyagePercent              float64
	documentBytes              int
	shipperNames, carrierNames compact.StringList
	// source is seeded anew for each contract. random and both distributions draw from it.
	source                           *rand.PCG
	random                           *rand.Rand
	drawShipperRank, drawCarrierRank func() uint64
}

func newPopulation(options *Options) *population {
	source := rand.NewPCG(0, 0)
	random := rand.New(source)
	return &population{
		seed: options.Seed, shard: options.Shard, prefix: options.Prefix, source: source, random: random,
		distantVoyage: options.Prefix + "v-at-sea", voyagePercent: options.Percents.Voyage,
		shipperNames:    newNames(options.Prefix+"shipper-", options.Shippers),
		carrierNames:    newNames(options.Prefix+"carrier-", options.Carriers),
		documentBytes:   options.DocumentBytes,
		drawShipperRank: newRankDistribution(random, options.Shippers, options.HasUniformAccounts),
		drawCarrierRank: newRankDistribution(random, options.Carriers, options.HasUniformAccounts),
	}
}

// newRankDistribution returns a function that draws a rank below accountCount.
func newRankDistribution(random *rand.Rand, accountCount int, isUniform bool) func() uint64 {
	if isUniform {
		return func() uint64 { return random.Uint64N(uint64(accountCount)) }
	}
	return rand.NewZipf(random, zipfExponent, 1, uint64(accountCount-1)).Uint64
}

func newNames(prefix string, count int) (names compact.StringList) {
	for index := range count {
		names.Append(prefix + strconv.Itoa(index+1))
	}
	return names
}

// listHotAccounts returns the two carriers and the two shippers of the lowest ranks, in sorted order.
func (p *population) listHotAccounts() (accounts []string) {
	for _, names := range []*compact.StringList{&p.carrierNames, &p.shipperNames} {
		for rank := range min(names.Len(), 2) {
			accounts = append(accounts, names.Get(rank))
		}
	}
	return accounts
}

func (p *population) hashSerial(serial uint64) xxh3.Uint128 {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], p.seed)
	binary.LittleEndian.PutUint64(input[8:], serial)
	return xxh3.Hash128(input[:])
}

// formatID returns the prefix, kind, and 128 pseudorandom bits in the form of a UUID.
func (p *population) formatID(kind string, serial uint64) string {
	var buffer [maxIDBytes]byte
	return string(p.appendID(buffer[:0], kind, serial))
}

// formatOwnedID is formatID, with its last digits counted up until the ID belongs to the shard.
func (p *population) formatOwnedID(kind string, serial uint64) string {
	var buffer [maxIDBytes]byte
	id := p.appendID(buffer[:0], kind, serial)
	for attempt := uint32(serial); !p.shard.OwnsKey(unsafe.String(unsafe.SliceData(id), len(id))); attempt++ {
		hex.Encode(id[len(id)-4:], []byte{byte(attempt >> 8), byte(attempt)})
	}
	return string(id)
}

func (p *population) appendID(id []byte, kind string, serial uint64) []byte {
	hash := p.hashSerial(serial).Bytes()
	text := [36]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[0:], hash[0:4])
	hex.Encode(text[9:], hash[4:6])
	hex.Encode(text[14:], hash[6:8])
	hex.Encode(text[19:], hash[8:10])
	hex.Encode(text[24:], hash[10:])
	return append(append(append(id, p.prefix...), kind...), text[:]...)
}

// deriveContract returns a contract whose escrow covers every price, and the rank of its carrier.
// Its voyage, if it has one, never arrives.
func (p *population) deriveContract(serial uint64) (contract trace.Event, carrier int) {
	hash := p.hashSerial(serial)
	p.source.Seed(hash.Hi, hash.Lo)
	carrier = int(p.drawCarrierRank())
	contract = trace.Event{
		Operation: trace.OperationContract, Contract: p.formatOwnedID(ContractIDPrefix, serial),
		Shipper: p.shipperNames.Get(int(p.drawShipperRank())), Carrier: p.carrierNames.Get(carrier),
		Lane: lanes[p.random.IntN(len(lanes))],
		Base: 20_000 + p.random.Int64N(100_000), FuelLitres: 50 + p.random.Int64N(450), Deadline: longDeadline,
	}
	contract.Escrow = contract.Base + contract.FuelLitres*feed.MaxPrice + p.random.Int64N(10_000)
	if 100*p.random.Float64() < p.voyagePercent {
		contract.Voyage = p.distantVoyage
	}
	contract.Document = drawDocument(p.random, p.documentBytes)
	return contract, carrier
}
