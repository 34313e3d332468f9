package node

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestRefusedStartsAreNotSubmitted(t *testing.T) {
	writes := slices.Repeat([]request.Write{{Kind: request.Send}, {Kind: request.Start}, {Kind: request.Cancellation}},
		minPrecheckedStarts)
	for _, refusal := range []*request.Error{nil, {Code: request.Overloaded}} {
		submit := func(submitted []request.Write) (results []request.WriteResult, err error) {
			for _, write := range submitted {
				if refusal != nil && write.Kind == request.Start {
					t.Fatal("a refused start is submitted")
				}
				results = append(results, request.WriteResult{Duplicate: write.Kind == request.Send})
			}
			return results, nil
		}
		results, err := submitUnrefusedWrites(writes, func(int) *request.Error { return refusal }, submit)
		expected := slices.Repeat([]request.WriteResult{{Duplicate: true}, {Error: refusal}, {}}, minPrecheckedStarts)
		if err != nil || !slices.Equal(results, expected) {
			t.Errorf("refusal %v: the error is %v, and the results are %v, expected %v", refusal, err, results, expected)
		}
	}
}
