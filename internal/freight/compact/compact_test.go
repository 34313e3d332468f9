package compact

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestStringTableNumbersDistinctStrings(t *testing.T) {
	var table StringTable
	if _, found := table.Find(""); found {
		t.Fatal("the empty table holds a string")
	}
	const count = 50_000
	getText := func(number int) string { return strings.Repeat("x", number%300) + strconv.Itoa(number) }
	var snapshot StringList
	for number := range count {
		if number == count/2 {
			snapshot = table.GetSnapshot()
		}
		if index, isNew := table.Insert(getText(number)); index != number || !isNew {
			t.Fatalf("Insert of string %d returned %d, %v", number, index, isNew)
		}
	}
	for number := range count {
		if index, isNew := table.Insert(getText(number)); index != number || isNew || table.Get(number) != getText(number) {
			t.Fatalf("repeated Insert of string %d returned %d, %v", number, index, isNew)
		}
		if _, found := table.Find(getText(number) + "y"); found {
			t.Fatalf("Find found a string that was not inserted")
		}
	}
	if snapshot.Len() != count/2 || snapshot.Get(count/2-1) != getText(count/2-1) {
		t.Errorf("the snapshot has %d strings; expected %d unchanged ones", snapshot.Len(), count/2)
	}
}

func TestStringListStoresEmptyAndLongestStrings(t *testing.T) {
	var list StringList
	longest := strings.Repeat("x", MaxStringBytes)
	texts := []string{"", longest, longest, "a", "", "b", "", longest}
	for _, text := range texts {
		list.Append(text)
	}
	for index, text := range texts {
		if list.Get(index) != text {
			t.Errorf("string %d has %d bytes; expected %d", index, len(list.Get(index)), len(text))
		}
	}
}

func TestSortByKeyAgreesWithComparisonSort(t *testing.T) {
	for _, length := range []int{0, 1, digitCount - 1, digitCount, 10_000} {
		for _, shift := range []int{0, 20, 50, 63} {
			actual := make([]int64, length)
			for index := range actual {
				actual[index] = int64(rand.Uint64()) >> shift << (shift / 2)
			}
			expected := slices.Sorted(slices.Values(actual))
			SortByKey(actual, func(value *int64) int64 { return *value })
			if !slices.Equal(actual, expected) {
				t.Errorf("%d keys of %d bits are not sorted", length, 64-shift)
			}
		}
	}
}

func TestFindAllAgreesWithFind(t *testing.T) {
	var table StringTable
	var texts []string
	// Among 400,000 strings, about 18 pairs have the same 32-bit hash.
	for number := range 400_000 {
		texts = append(texts, strconv.Itoa(number))
	}
	for _, insertedCount := range []int{0, 300_000} {
		for _, text := range texts[:insertedCount] {
			table.Insert(text)
		}
		for position, actual := range table.FindAll(texts) {
			if expected, _ := table.Find(texts[position]); actual != expected {
				t.Fatalf("%q has index %d; expected %d", texts[position], actual, expected)
			}
		}
	}
}
