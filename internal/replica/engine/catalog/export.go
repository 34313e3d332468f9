package catalog

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// ExportHeader adds the deployments and the configuration to header.
func (s *State) ExportHeader(header *exportpb.Header) {
	root := s.Root
	header.LastDeploymentNumber, header.DeploymentRevision = root.LastDeploymentNumber, root.DeploymentRevision
	header.MapFields, header.Configuration = root.MapFields, exportConfiguration(root.Configuration)
	for _, d := range root.Deployments {
		header.Deployments = append(header.Deployments, &exportpb.Deployment{
			Number: d.Number, Digest: d.Digest, Manifest: wire.Encode(d.Manifest), Revision: d.Revision, IsPaused: d.Paused,
			HasPauseCommand: d.HasPauseCommand,
			Activation:      d.Activation, FirstActivation: d.FirstActivation, ActivationTime: d.ActivationTime,
			FirstActivationTime: d.FirstActivationTime, StagingTime: d.StagingTime, LastOutcomeTime: d.LastOutcomeTime,
		})
	}
	if exclusion := root.Exclusion; exclusion != nil {
		header.Exclusion = &exportpb.Exclusion{Slot: exclusion.Slot, Deployments: exclusion.Deployments, Time: exclusion.Time}
	}
	for _, a := range root.PastActivations {
		header.PastActivations = append(header.PastActivations, &exportpb.Activation{Sequence: a.Sequence, Time: a.Time, Digest: a.Digest, Programs: a.Programs})
	}
}

// ImportHeader takes over the deployments and the configuration, which share memory with header.
func (s *State) ImportHeader(header *exportpb.Header) error {
	root := s.Root
	root.LastDeploymentNumber, root.DeploymentRevision = header.LastDeploymentNumber, header.DeploymentRevision
	root.MapFields, root.Configuration = header.MapFields, importConfiguration(header.Configuration)
	for _, row := range header.PastActivations {
		root.PastActivations = append(root.PastActivations, &enginepb.Activation{Sequence: row.Sequence, Time: row.Time, Digest: row.Digest, Programs: row.Programs})
	}
	if row := header.Exclusion; row != nil {
		root.Exclusion = &enginepb.Exclusion{Slot: row.Slot, Deployments: row.Deployments, Time: row.Time}
	}
	for _, row := range header.Deployments {
		if err := s.importDeployment(row); err != nil {
			return err
		}
	}
	s.BuildRoutes()
	return nil
}

func (s *State) importDeployment(row *exportpb.Deployment) error {
	manifest := &programpb.Manifest{}
	if err := manifest.UnmarshalVT(row.Manifest); err != nil {
		return fmt.Errorf("decode the manifest of deployment %d: %w", row.Number, err)
	}
	s.Root.Deployments = append(s.Root.Deployments, &enginepb.Deployment{
		Number: row.Number, Digest: row.Digest, Manifest: manifest, Revision: row.Revision, Paused: row.IsPaused,
		HasPauseCommand: row.HasPauseCommand,
		Activation:      row.Activation, FirstActivation: row.FirstActivation, ActivationTime: row.ActivationTime,
		FirstActivationTime: row.FirstActivationTime, StagingTime: row.StagingTime, LastOutcomeTime: row.LastOutcomeTime,
	})
	return nil
}

func exportConfiguration(configuration *enginepb.Configuration) *exportpb.Configuration {
	if configuration == nil {
		return nil
	}
	row := &exportpb.Configuration{Retention: configuration.Retention, AttestationTimeout: configuration.AttestationTimeout, ClusterId: configuration.ClusterId}
	row.ArchiveUrl, row.ArchiveRetention = configuration.ArchiveUrl, configuration.ArchiveRetention
	for _, endpoint := range configuration.Endpoints {
		row.Endpoints = append(row.Endpoints, &exportpb.Endpoint{
			Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, ReadOnly: endpoint.ReadOnly,
			PublicKeys: endpoint.PublicKeys, MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout,
			KeyRetention: endpoint.KeyRetention, SecretNames: endpoint.SecretNames,
			PublicHeaders: endpoint.PublicHeaders, SecretFingerprints: endpoint.SecretFingerprints,
			MaxRequestsPerSecond: endpoint.MaxRequestsPerSecond, Http2: endpoint.Http2,
		})
	}
	return row
}

func importConfiguration(row *exportpb.Configuration) *enginepb.Configuration {
	if row == nil {
		return nil
	}
	configuration := &enginepb.Configuration{Retention: row.Retention, AttestationTimeout: row.AttestationTimeout, ClusterId: row.ClusterId}
	configuration.ArchiveUrl, configuration.ArchiveRetention = row.ArchiveUrl, row.ArchiveRetention
	for _, endpoint := range row.Endpoints {
		configuration.Endpoints = append(configuration.Endpoints, &enginepb.EndpointDeclaration{
			Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, ReadOnly: endpoint.ReadOnly,
			PublicKeys: endpoint.PublicKeys, MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout,
			KeyRetention: endpoint.KeyRetention, SecretNames: endpoint.SecretNames,
			PublicHeaders: endpoint.PublicHeaders, SecretFingerprints: endpoint.SecretFingerprints,
			MaxRequestsPerSecond: endpoint.MaxRequestsPerSecond, Http2: endpoint.Http2,
		})
	}
	return configuration
}
