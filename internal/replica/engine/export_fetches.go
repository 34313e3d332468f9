package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func exportConfiguration(configuration *enginepb.Configuration) *exportpb.Configuration {
	if configuration == nil {
		return nil
	}
	row := &exportpb.Configuration{Retention: configuration.Retention, AttestationTimeout: configuration.AttestationTimeout, ClusterId: configuration.ClusterId}
	for _, endpoint := range configuration.Endpoints {
		row.Endpoints = append(row.Endpoints, &exportpb.Endpoint{
			Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, ReadOnly: endpoint.ReadOnly,
			PublicKeys: endpoint.PublicKeys, MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout,
			KeyRetention: endpoint.KeyRetention, SecretNames: endpoint.SecretNames,
			PublicHeaders: endpoint.PublicHeaders, SecretFingerprints: endpoint.SecretFingerprints, MaxRequestsPerSecond: endpoint.MaxRequestsPerSecond,
		})
	}
	return row
}

// exportFetchState returns nil for nil.
func exportFetchState(state *enginepb.FetchState) *exportpb.FetchState {
	if state == nil {
		return nil
	}
	row := &exportpb.FetchState{
		FirstSendTime: state.FirstSendTime, RetryTime: state.RetryTime, DecodesReply: state.DecodesReply,
		MayBeProcessed: new(state.MayBeProcessed), IsReadOnly: state.IsReadOnly, HasFailed: state.HasFailed,
		WasIdempotent: state.WasIdempotent, SendCallId: state.SendCallId, KeyHasDigest: state.KeyHasDigest,
	}
	if reply := state.UnverifiedReply; reply != nil {
		row.UnverifiedReply = &exportpb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature, SignedBody: reply.SignedBody, Headers: reply.Headers}
	}
	if hold := state.Hold; hold != nil {
		row.Hold = &exportpb.RequestHold{HttpStatus: hold.HttpStatus, Detail: hold.Detail, IsFromRestore: hold.IsFromRestore, DeadlineDelay: hold.DeadlineDelay}
	}
	return row
}
