package registry

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// AttachEntry adds the entry because of which a node is refused, unless it is nil. That node can learn it in no other way.
func AttachEntry(refusal *connect.Error, entry *reprisev1.RegistryEntry) {
	if detail, err := connect.NewErrorDetail(entry); err == nil && entry != nil {
		refusal.AddDetail(detail)
	}
}

func listAttachedEntries(err error) (entries []*reprisev1.RegistryEntry) {
	if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value()
			if entry, isEntry := value.(*reprisev1.RegistryEntry); isEntry {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}
