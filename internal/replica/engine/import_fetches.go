package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func importConfiguration(row *exportpb.Configuration) *enginepb.Configuration {
	if row == nil {
		return nil
	}
	configuration := &enginepb.Configuration{Retention: row.Retention, AttestationTimeout: row.AttestationTimeout, ClusterId: row.ClusterId}
	for _, endpoint := range row.Endpoints {
		configuration.Endpoints = append(configuration.Endpoints, &enginepb.EndpointDeclaration{
			Name: endpoint.Name, Url: endpoint.Url, Idempotent: endpoint.Idempotent, ReadOnly: endpoint.ReadOnly,
			PublicKeys: endpoint.PublicKeys, MaxConcurrency: endpoint.MaxConcurrency, Timeout: endpoint.Timeout,
			KeyRetention: endpoint.KeyRetention, SecretNames: endpoint.SecretNames,
			PublicHeaders: endpoint.PublicHeaders, SecretFingerprints: endpoint.SecretFingerprints, MaxRequestsPerSecond: endpoint.MaxRequestsPerSecond,
		})
	}
	return configuration
}

// importFetch treats a claim like one of a leader that has crashed.
func (s *State) importFetch(pending *enginepb.PendingOperation, row *exportpb.PendingOperation) {
	pending.Endpoint, pending.Body, pending.FetchId, pending.FetchTimeout = row.Endpoint, row.Body, row.FetchId, row.FetchTimeout
	declared := s.findEndpoint(row.Endpoint)
	state := &enginepb.FetchState{IsReadOnly: declared.GetReadOnly(), WasIdempotent: declared.GetIdempotent()}
	pending.Fetch = state
	if fetch := row.Fetch; fetch != nil {
		state.FirstSendTime, state.RetryTime, state.DecodesReply = fetch.FirstSendTime, fetch.RetryTime, fetch.DecodesReply
	} else if row.IsClaimed || declared == nil || declared.Idempotent {
		state.FirstSendTime = s.getSendTime() // Format version 2 has no trace of attempts to an idempotent endpoint.
	}
	if reply := row.Fetch.GetUnverifiedReply(); reply != nil {
		state.UnverifiedReply = &enginepb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature, SignedBody: reply.SignedBody, Headers: reply.Headers}
	}
	if fetch := row.Fetch; fetch != nil && fetch.MayBeProcessed != nil {
		pending.Claimed, state.MayBeProcessed, state.HasFailed = row.IsClaimed, *fetch.MayBeProcessed, fetch.HasFailed
		state.IsReadOnly, state.WasIdempotent, state.SendCallId = fetch.IsReadOnly, fetch.WasIdempotent, fetch.SendCallId
		state.KeyHasDigest = fetch.KeyHasDigest
		if hold := fetch.Hold; hold != nil {
			state.Hold = &enginepb.RequestHold{HttpStatus: hold.HttpStatus, Detail: hold.Detail, IsFromRestore: hold.IsFromRestore, DeadlineDelay: hold.DeadlineDelay}
		}
		return
	}
	if state.IsReadOnly {
		state.FirstSendTime = 0
		return
	}
	pending.Claimed = row.IsClaimed && state.UnverifiedReply == nil
	state.MayBeProcessed = !pending.Claimed && state.FirstSendTime != 0
}
