package server

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// methodClasses has every method of the API once. A method is read-only if no request can make it change the cluster.
var methodClasses = []struct {
	expectedAccess   []access
	methodsByService map[string][]string
}{
	// Mutations.
	{[]access{accessAdminister}, map[string][]string{
		"AdminService":       {"Deploy", "StageDeployment", "ActivateDeployment", "ChangeDeployment", "MigrateTransactions"},
		"BufferService":      {"DeleteMessages"},
		"GroupBufferService": {"DeleteMessages"},
		"PlacementService":   {"ChangePlacement", "InitializeNode"},
		"RegistryService":    {"PutEntries", "ExchangeEntries"},
		"RequestService":     {"ResolveRequests", "ExtendDeadlines"},
		"RestoreService":     {"UpdateRestore", "ConfirmGroupTransactions"},
		"UpgradeService":     {"AdvanceUpgrade"},
	}},
	// The phases of an export. ReadExport raises the group's clock to the timestamp of its request.
	{[]access{accessAdminister}, map[string][]string{
		"GroupInspectionService": {"OpenExport", "ReadExport", "CloseExport"},
	}},
	// Mutations whose handlers call checkWrite or CheckConfirmation.
	{[]access{accessScoped}, map[string][]string{
		"RepriseService": {"Start", "Send", "Publish", "Cancel", "Terminate", "Submit"},
		"RestoreService": {"ConfirmTransactions"},
	}},
	// Backups.
	{[]access{accessBackup}, map[string][]string{
		"BackupService": {"GetBackupCut", "BeginBackup", "GetCheckpoint", "DownloadFile", "DownloadHistory", "ReleaseCheckpoint"},
	}},
	// Read-only methods whose handlers apply the scopes.
	{[]access{accessScoped, accessLongPoll, accessStatus}, map[string][]string{
		"RepriseService": {"Wait", "Lookup", "StreamOutcomes", "Read", "GetTopology"},
		"AdminService":   {"GetNodeStatus"},
		"ArchiveService": {"WaitForArchive", "WaitForGroupArchive"},
	}},
	// Read-only methods that show the data of all users.
	{[]access{accessInspect, accessDiagnosis}, map[string][]string{
		"AdminService":           {"ListDeployments", "FindName"},
		"InspectionService":      {"DescribeTransaction", "ListTransactions", "ListReservations", "ExportCounters", "ExportMaps"},
		"GroupInspectionService": {"InspectHome", "ReplayWaits", "InspectParticipant", "ResolveTransactions", "ScanTransactions", "ScanReservations"},
		"BufferService":          {"ListMessages"},
		"GroupBufferService":     {"ScanMessages"},
		"PlacementService":       {"GetPlacement", "GetShardLoad"},
		"RegistryService":        {"ListEntries"},
		"RequestService":         {"ListUnresolvedRequests"},
		"RestoreService":         {"GetRestoreStatus", "FindSourceRequests", "ListUnconfirmedTransactions"},
		"UpgradeService":         {"GetNodeVersion", "GetUpgradeStatus"},
		"MonitoringService":      {"GetClusterStatus", "GetNodeReport"},
	}},
}

func TestEveryMethodHasTheAccessOfItsClass(t *testing.T) {
	expectedByProcedure := map[string][]access{}
	for _, class := range methodClasses {
		for service, methods := range class.methodsByService {
			for _, method := range methods {
				procedure := "/reprise.v1." + service + "/" + method
				if expectedByProcedure[procedure] != nil {
					t.Errorf("%s is in methodClasses twice", procedure)
				}
				expectedByProcedure[procedure] = class.expectedAccess
			}
		}
	}
	routes := &Routes{mux: http.NewServeMux(), accessByPattern: map[string]access{}}
	for servicePath, methods := range getMethodsByService() {
		routes.Handle(servicePath, http.NotFoundHandler())
		for _, method := range methods {
			procedure := servicePath + method
			_, pattern := routes.mux.Handler(httptest.NewRequest(http.MethodPost, procedure, nil))
			if actual, expected := routes.accessByPattern[pattern], expectedByProcedure[procedure]; expected == nil {
				t.Errorf("%s is missing from methodClasses", procedure)
			} else if !slices.Contains(expected, actual) {
				t.Errorf("%s has access %d, expected one of %d", procedure, actual, expected)
			}
			delete(expectedByProcedure, procedure)
		}
	}
	for procedure := range expectedByProcedure {
		t.Errorf("%s is in methodClasses, but in no service descriptor", procedure)
	}
}

func TestInspectAndBackupAllowNoWrite(t *testing.T) {
	origin := &caller{scopes: token.Scopes{{Action: token.Inspect}, {Action: token.Backup}}}
	for _, write := range []request.Write{{Kind: request.Start}, {Kind: request.Send}, {Kind: request.Publication}, {Kind: request.Cancellation}, {Kind: request.Termination}} {
		if origin.checkWrite(&write) == nil {
			t.Errorf("a write of kind %v is allowed", write.Kind)
		}
	}
}
