package generator

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
)

// corpusBytes is far above any compression window, so that the documents in one window rarely overlap.
const corpusBytes = 64 << 20

var (
	containerOwners = []string{"MSCU", "MAEU", "CMAU", "HLXU", "ONEU", "EGHU", "COSU", "YMLU", "ZIMU", "TGHU"}
	containerTypes  = []string{"20GP", "40GP", "40HC", "45HC", "20RF", "40RH", "20OT", "40FR"}
	packageTypes    = []string{"cartons", "pallets", "drums", "crates", "bales", "bags", "rolls", "bundles"}
	cargoQualities  = strings.Fields(`galvanized frozen refined woven laminated recycled organic polished assembled
		dried coated insulated forged printed concentrated seamless`)
	cargoMaterials = strings.Fields(`steel aluminium cotton polyester rubber ceramic copper oak glass leather paper
		polyethylene coffee cocoa granite bamboo`)
	cargoProducts = strings.Fields(`fittings panels fabric gaskets tiles cables furniture bottles footwear packaging
		granules bearings valves sheets fasteners housings`)
	cargoRemarks = []string{
		"shipper's load, stow and count", "seal intact on delivery", "keep dry", "do not stack", "freight prepaid",
		"wood packaging is heat-treated", "minor dent on the left door", "inspected by customs", "stow below deck",
	}
)

// getCorpus returns a cargo manifest of at least corpusBytes in ASCII. It is the same in every process.
var getCorpus = sync.OnceValue(func() string {
	random := rand.New(rand.NewPCG(0, 0))
	drawWord := func(words []string) string { return words[random.IntN(len(words))] }
	var corpus strings.Builder
	for corpus.Len() < corpusBytes {
		fmt.Fprintf(&corpus, "Container %s%07d (%s), seal %08X: %d %s of %s %s %s, HS code %04d.%02d, ",
			drawWord(containerOwners), random.IntN(1e7), drawWord(containerTypes), random.Uint32(), 1+random.IntN(1200),
			drawWord(packageTypes), drawWord(cargoQualities), drawWord(cargoMaterials), drawWord(cargoProducts),
			random.IntN(9800), random.IntN(100))
		fmt.Fprintf(&corpus, "gross weight %d kg, declared value USD %d, order PO-%09d; %s. ",
			500+random.IntN(27_000), random.IntN(400_000), random.IntN(1e9), drawWord(cargoRemarks))
	}
	return corpus.String()
})

// drawDocument returns a random excerpt of byteCount bytes from the corpus. For 0 bytes it draws no random number.
func drawDocument(random *rand.Rand, byteCount int) string {
	if byteCount == 0 {
		return ""
	}
	return getCorpus()[random.IntN(corpusBytes-byteCount):][:byteCount]
}
