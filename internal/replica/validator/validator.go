// Package validator selects the deployments that must accept a client's message. The leader and reprisetest share it.
package validator

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// Routes has the method of engine.State with this name.
type Routes interface {
	FindRoute(kind programpb.TaskKind, name string) uint32
}

// Validator is a deployment that must accept the payload of a message.
type Validator struct {
	Deployment uint32
	kind       programpb.TaskKind
	name       string
	// receiverDigest is the digest of the deployment, unless that is the route.
	receiverDigest []byte
}

// FindNewest returns the most recently activated deployment that declares the channel or topic name.
func FindNewest(routes Routes, isPublication bool, name string) (Validator, *request.Error) {
	kind, objectKind := programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, "channel"
	if isPublication {
		kind, objectKind = programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, "topic"
	}
	v := Validator{Deployment: routes.FindRoute(kind, name), kind: kind, name: name}
	if v.Deployment == 0 {
		return v, request.NewError(request.InvalidArgument, "name: no active deployment declares a %s named %q", objectKind, name)
	}
	return v, nil
}

// FindForReceiver takes the deployment of a probable receiver, and returns it if it must accept the message as well as
// v, the result of FindNewest. That refuses a channel message which would otherwise be rejected after its acknowledgment.
func (v Validator) FindForReceiver(deployment uint32, getDigest func() []byte) (further Validator, exists bool) {
	if deployment == v.Deployment || v.kind != programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE {
		return Validator{}, false
	}
	return Validator{deployment, v.kind, v.name, getDigest()}, true
}

// NewTask returns the task whose result CheckResult evaluates.
func (v Validator) NewTask(payload []byte) *programpb.Task {
	return &programpb.Task{Kind: v.kind, Name: v.name, Input: payload}
}

// CheckResult returns the error for the sender, or nil. earlier is that of the other validators.
func (v Validator) CheckResult(result *programpb.TaskResult, earlier *request.Error) *request.Error {
	switch {
	case earlier != nil && v.receiverDigest != nil:
	case result.Rejection != "" && v.receiverDigest != nil:
		// The sender may have no right to know the receiver's ID.
		return request.NewError(request.InvalidArgument,
			"%s (for a waiting transaction that runs on deployment %.6x)", result.Rejection, v.receiverDigest)
	case result.Rejection != "":
		return request.NewError(request.InvalidArgument, "%s", result.Rejection)
	case result.FailureCode != "" && v.receiverDigest == nil:
		return request.NewError(request.InvalidArgument,
			"payload: decoding it failed with %s: %s", result.FailureCode, result.FailureMessage)
	}
	return earlier
}
