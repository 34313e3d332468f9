package compact

import (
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
