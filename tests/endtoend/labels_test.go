package endtoend

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestListsFilterByLabels(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	var expectedIDs []string
	for number := range 12 {
		id, labels := fmt.Sprintf("c-%02d", number), map[string]string{"shipper": []string{"acme", "other"}[number%2], "lane": "a=b", "note": ""}
		h.programs.startAll(client.StartRequest{ID: id, Program: "sleep", Labels: labels})
		if number%3 == 0 {
			_, err := h.client.Cancel(h.ctx, id)
			h.requireNoError(err)
		}
		if labels["shipper"] == "acme" {
			expectedIDs = append(expectedIDs, id)
		}
	}
	h.startTransaction("unlabeled", "sleep", nil)
	h.requireOutput(0, []string{"tx", "start", "sleep", "partial", "--label", "shipper=acme", "--label", "lane=a=b"}, "Started")
	h.requireOutput(0, []string{"tx", "start", "sleep", "partial", "--label", "shipper=ignored"}, "already exists")
	h.programs.killLeader(0)

	// Small pages check that a cursor fits its filter in any order of the labels.
	filter := &reprisev1.TransactionFilter{Labels: map[string]string{"shipper": "acme", "lane": "a=b", "note": ""}}
	var ids []string
	for _, summary := range h.programs.listAllPages(&reprisev1.ListTransactionsRequest{Filter: filter, PageSize: 1}, nil) {
		ids = append(ids, summary.Id)
	}
	if !slices.Equal(slices.Sorted(slices.Values(ids)), expectedIDs) {
		t.Errorf("the list has %q, expected %q", ids, expectedIDs)
	}
	if output := h.requireOutput(0, []string{"tx", "list", "--label", "shipper=other"}, "c-01", "c-03"); strings.Count(output, "\nc-") != 6 {
		t.Error("expected 6 transactions")
	}
	h.requireOutput(0, []string{"tx", "describe", "partial"}, "Labels:\n  lane=a=b\n  shipper=acme\n")
	h.requireOutput(0, []string{"tx", "get", "c-00", "--json"}, `"labels":{"lane":"a=b","note":"","shipper":"acme"}`)

	h.requireOutput(1, []string{"tx", "list", "--label", "shipper"}, "expected NAME=VALUE")
	for expected, labels := range map[string]map[string]string{
		"9 entries exceed the limit of 8":   {"1": "", "2": "", "3": "", "4": "", "5": "", "6": "", "7": "", "8": "", "9": ""},
		"257 bytes exceed the limit of 256": {"a": strings.Repeat("x", 257)},
		"must not be empty":                 {"": "a"},
		`contains "="`:                      {"a=b": "c"},
		"not valid UTF-8":                   {"a": "\xff"},
	} {
		_, err := h.client.Start(h.ctx, client.StartRequest{ID: "refused", Program: "sleep", Labels: labels})
		h.requireErrorCode(err, client.ErrInvalidArgument, expected)
	}
}

// Four of the five nodes forward their abort under their own certificate.
func TestAbortRecordsTheSubjectOfItsTokenThroughEveryNode(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{Secure: true})
	token, tokenPath := h.createToken("ann", "--scope=cancel", "--scope=terminate", "--scope=inspect")
	credentialFlags := []string{"--ca", h.cluster.GetCredentials().CAFile, "--token-file", tokenPath}
	for _, test := range []struct{ action, procedure, code string }{
		{"cancel", reprisev1connect.RepriseServiceCancelProcedure, "cancelled"},
		{"terminate", reprisev1connect.RepriseServiceTerminateProcedure, "terminated"},
	} {
		for slot := range platform.GroupSize {
			id := fmt.Sprint(test.action, "-", slot)
			h.startTransaction(id, "sleep", nil)
			h.requireAnswer(platform.NodeID{Slot: slot}, token, test.procedure, fmt.Sprintf(`{"id":%q,"subject":"bob"}`, id), http.StatusOK, "duplicate")
			_, err := h.client.Terminate(h.ctx, id) // This one has no effect, and is not recorded.
			h.requireNoError(err)
			outcome := h.requireOutcome(id, test.code)
			if list := outcome.Interventions; len(list) != 1 || list[0].Action != test.action || list[0].Subject != "ann" ||
				list[0].TimeMicros == 0 || list[0].TimeMicros > outcome.EndTimeMicros {
				t.Errorf("%s ended at %d with the interventions %+v, expected one by ann", id, outcome.EndTimeMicros, list)
			}
		}
		id := test.action + "-0"
		h.requireOutput(0, append([]string{"tx", "describe", id}, credentialFlags...), "Interventions:\n  "+test.action+` by "ann" at `)
		h.requireOutput(0, append([]string{"tx", "get", id}, credentialFlags...), test.action+` by "ann" at `)
		h.requireOutput(0, append([]string{"export", id}, credentialFlags...), `"subject": "ann"`)
	}
}
