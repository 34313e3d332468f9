package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func importConfiguration(row *exportpb.Configuration) *enginepb.Configuration {
	if row == nil {
		return nil
	}
	configuration := &enginepb.Configuration{Retention: row.Retention, AttestationTimeout: row.AttestationTimeout}
	for _, endpoint := range row.Endpoints {
		configuration.Endpoints = append(configuration.Endpoints, &enginepb.EndpointDeclaration{
			Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, ReadOnly: endpoint.ReadOnly,
			PublicKeys: endpoint.PublicKeys, MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout,
			KeyRetention: endpoint.KeyRetention, SecretNames: endpoint.SecretNames,
		})
	}
	return configuration
}

func (s *State) importFetch(pending *enginepb.PendingOperation, row *exportpb.PendingOperation) {
	pending.Endpoint, pending.Body, pending.FetchId, pending.FetchTimeout = row.Endpoint, row.Body, row.FetchId, row.FetchTimeout
	pending.Claimed = row.IsClaimed
	if fetch := row.Fetch; fetch != nil {
		pending.Fetch = &enginepb.FetchState{FirstSendTime: fetch.FirstSendTime, RetryTime: fetch.RetryTime, DecodesReply: fetch.DecodesReply}
	}
	if reply := row.Fetch.GetUnverifiedReply(); reply != nil {
		pending.Fetch.UnverifiedReply = &enginepb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature}
	}
}
