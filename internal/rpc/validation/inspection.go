package validation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// The limits of inspections.
const (
	// MaxPageSize limits a page of ListTransactions.
	MaxPageSize = 10_000
	// MaxReservationKeys limits the keys of ListReservations.
	MaxReservationKeys = 1000
	maxFilterItems     = 64
)

// CheckCounterName accepts an empty name.
func CheckCounterName(name string) *reprisev1.Error {
	return checkText("counter", name, limits.MaxNameBytes)
}

// CheckMapName accepts an empty name.
func CheckMapName(name string) *reprisev1.Error { return checkText("map", name, limits.MaxNameBytes) }

// CheckReservationsRequest checks everything but the content of the cursor.
func CheckReservationsRequest(request *reprisev1.ListReservationsRequest) *reprisev1.Error {
	if request.Counter == "" {
		return NewError("counter", "must not be empty")
	}
	if len(request.Keys) > 0 && request.Cursor != "" {
		return NewError("cursor", "must be empty if keys is not")
	}
	err := cmp.Or(CheckCounterName(request.Counter), checkCount("keys", len(request.Keys), "items", MaxReservationKeys))
	for index := 0; err == nil && index < len(request.Keys); index++ {
		err = checkText(fmt.Sprintf("keys[%d]", index), request.Keys[index], limits.MaxIDBytes)
	}
	return err
}

// CheckTransactionFilter checks the filter and the size of a page.
func CheckTransactionFilter(filter *reprisev1.TransactionFilter, pageSize uint32, groupCount int) *reprisev1.Error {
	if prefix := filter.GetDeployment(); len(prefix) > 2*sha256.Size || strings.Trim(prefix, "0123456789abcdefABCDEF") != "" {
		return NewError("filter.deployment", "%q is not up to %d hexadecimal digits", payload.Abbreviate(prefix), 2*sha256.Size)
	}
	for _, group := range filter.GetGroups() {
		if err := CheckGroup(group, groupCount); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkCount("page_size", int(pageSize), "transactions", MaxPageSize),
		checkText("filter.program", filter.GetProgram(), limits.MaxNameBytes),
		checkText("filter.id_prefix", filter.GetIdPrefix(), limits.MaxIDBytes),
		checkText("filter.error_code", filter.GetErrorCode(), limits.MaxErrorMessageBytes),
		CheckLabels("filter.labels", filter.GetLabels()),
		checkCount("filter.statuses", len(filter.GetStatuses()), "items", maxFilterItems),
		checkCount("filter.waits_for", len(filter.GetWaitsFor()), "items", maxFilterItems),
	)
}
