package memorykv_test

import (
	"strconv"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func readNumber(t *testing.T, database kv.Database, key string) int {
	value, err := database.Get([]byte(key))
	if err != nil {
		t.Fatal(err)
	}
	number, _ := strconv.Atoi(string(value))
	return number
}

func TestPowerLossKeepsPrefixOfBatches(t *testing.T) {
	var spontaneousCount, lossCount int
	for seed := range 200 {
		simulatedDisk := simulation.NewDisk(uint64(seed))
		database, err := memorykv.NewEngine(simulatedDisk.Mount()).Open("/data/database")
		if err != nil {
			t.Fatal(err)
		}
		simulatedDisk.LosePowerAfter(seed)
		var writtenNumber, flushedNumber int
		for err == nil {
			writtenNumber++
			value := []byte(strconv.Itoa(writtenNumber))
			err = database.Write([]kv.Mutation{{Key: []byte("first"), Value: value}, {Key: []byte("second"), Value: value}})
			if err == nil && writtenNumber%25 == 0 {
				err = database.Flush()
				if err == nil {
					flushedNumber = writtenNumber
				}
			}
		}

		database, err = memorykv.NewEngine(simulatedDisk.Mount()).Open("/data/database")
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		first, second := readNumber(t, database, "first"), readNumber(t, database, "second")
		if first != second || first < flushedNumber || first > writtenNumber {
			t.Fatalf("seed %d: keys are from batches %d and %d, expected one in [%d, %d]", seed, first, second, flushedNumber, writtenNumber)
		}
		if first%25 != 0 {
			spontaneousCount++
		}
		if first < writtenNumber {
			lossCount++
		}
	}
	if spontaneousCount == 0 || lossCount == 0 {
		t.Fatalf("%d runs ended with a spontaneous flush and %d lost writes, expected some of each", spontaneousCount, lossCount)
	}
}
