package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// accessByProcedure lists the procedures whose access is not accessAdminister.
var accessByProcedure = map[string]access{
	reprisev1connect.RepriseServiceStartProcedure:               accessScoped,
	reprisev1connect.RepriseServiceSendProcedure:                accessScoped,
	reprisev1connect.RepriseServicePublishProcedure:             accessScoped,
	reprisev1connect.RepriseServiceTerminateProcedure:           accessScoped,
	reprisev1connect.RepriseServiceCancelProcedure:              accessScoped,
	reprisev1connect.RepriseServiceSubmitProcedure:              accessScoped,
	reprisev1connect.RepriseServiceLookupProcedure:              accessScoped,
	reprisev1connect.RepriseServiceReadProcedure:                accessScoped,
	reprisev1connect.RestoreServiceConfirmTransactionsProcedure: accessScoped,
	reprisev1connect.RepriseServiceWaitProcedure:                accessLongPoll,
	reprisev1connect.RepriseServiceStreamOutcomesProcedure:      accessLongPoll,
	reprisev1connect.RepriseServiceGetTopologyProcedure:         accessStatus,
	reprisev1connect.AdminServiceGetNodeStatusProcedure:         accessStatus,

	reprisev1connect.ArchiveServiceWaitForArchiveProcedure:      accessLongPoll,
	reprisev1connect.ArchiveServiceWaitForGroupArchiveProcedure: accessLongPoll,

	reprisev1connect.MonitoringServiceGetNodeReportProcedure:    accessDiagnosis,
	reprisev1connect.MonitoringServiceGetClusterStatusProcedure: accessDiagnosis,

	reprisev1connect.AdminServiceListDeploymentsProcedure:               accessInspect,
	reprisev1connect.AdminServiceFindNameProcedure:                      accessInspect,
	reprisev1connect.InspectionServiceDescribeTransactionProcedure:      accessInspect,
	reprisev1connect.InspectionServiceListTransactionsProcedure:         accessInspect,
	reprisev1connect.InspectionServiceListReservationsProcedure:         accessInspect,
	reprisev1connect.InspectionServiceExportCountersProcedure:           accessInspect,
	reprisev1connect.InspectionServiceExportMapsProcedure:               accessInspect,
	reprisev1connect.GroupInspectionServiceInspectHomeProcedure:         accessInspect,
	reprisev1connect.GroupInspectionServiceReplayWaitsProcedure:         accessInspect,
	reprisev1connect.GroupInspectionServiceInspectParticipantProcedure:  accessInspect,
	reprisev1connect.GroupInspectionServiceResolveTransactionsProcedure: accessInspect,
	reprisev1connect.GroupInspectionServiceScanTransactionsProcedure:    accessInspect,
	reprisev1connect.GroupInspectionServiceScanReservationsProcedure:    accessInspect,
	reprisev1connect.BufferServiceListMessagesProcedure:                 accessInspect,
	reprisev1connect.GroupBufferServiceScanMessagesProcedure:            accessInspect,
	reprisev1connect.RestoreServiceListUnconfirmedTransactionsProcedure: accessInspect,
	reprisev1connect.PlacementServiceGetPlacementProcedure:              accessInspect,
	reprisev1connect.PlacementServiceGetShardLoadProcedure:              accessInspect,
	reprisev1connect.RegistryServiceListEntriesProcedure:                accessInspect,
	reprisev1connect.RequestServiceListUnresolvedRequestsProcedure:      accessInspect,
	reprisev1connect.RestoreServiceGetRestoreStatusProcedure:            accessInspect,
	reprisev1connect.RestoreServiceFindSourceRequestsProcedure:          accessInspect,
	reprisev1connect.UpgradeServiceGetNodeVersionProcedure:              accessInspect,
	reprisev1connect.UpgradeServiceGetUpgradeStatusProcedure:            accessInspect,

	reprisev1connect.BackupServiceGetBackupCutProcedure:      accessBackup,
	reprisev1connect.BackupServiceBeginBackupProcedure:       accessBackup,
	reprisev1connect.BackupServiceGetCheckpointProcedure:     accessBackup,
	reprisev1connect.BackupServiceDownloadFileProcedure:      accessBackup,
	reprisev1connect.BackupServiceDownloadHistoryProcedure:   accessBackup,
	reprisev1connect.BackupServiceReleaseCheckpointProcedure: accessBackup,
}

// getMethodsByService returns the names of the API's methods by paths such as "/reprise.v1.RepriseService/".
var getMethodsByService = sync.OnceValue(func() map[string][]string {
	methodsByService := map[string][]string{}
	protoregistry.GlobalFiles.RangeFilesByPackage("reprise.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			path := "/" + string(service.FullName()) + "/"
			for methodIndex := range service.Methods().Len() {
				methodsByService[path] = append(methodsByService[path], string(service.Methods().Get(methodIndex).Name()))
			}
		}
		return true
	})
	return methodsByService
})

// checkProcedure describes a call of a method that does not exist. pattern is the route that matches request.
func (r *Routes) checkProcedure(request *http.Request, pattern string) error {
	path := request.URL.Path
	methods, isService := getMethodsByService()[pattern]
	switch {
	case isService && !slices.Contains(methods, strings.TrimPrefix(path, pattern)):
		return connect.NewError(connect.CodeUnimplemented, fmt.Errorf("%s has no method %q; its methods are %s",
			strings.Trim(pattern, "/"), payload.Abbreviate(strings.TrimPrefix(path, pattern)), strings.Join(methods, ", ")))
	case pattern == "" && request.Method == http.MethodPost:
		return connect.NewError(connect.CodeUnimplemented, fmt.Errorf("no method has the path %q; a path has the form %s",
			payload.Abbreviate(path), reprisev1connect.RepriseServiceStartProcedure))
	}
	return nil
}
