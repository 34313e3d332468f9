package leader

import (
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// pinPayload makes a message that a worker of protocol 1 validates decode by that protocol's rules. Its receiver may
// migrate to a rebuild first, which must accept what was acknowledged.
func (a *admission) pinPayload(w *write) {
	kind := programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE
	if w.source.Kind == request.Publication {
		kind = programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION
	}
	if a.state.GetDeployment(a.state.FindRoute(kind, w.source.Name)).ProtocolVersion == 1 {
		w.message.Content.Payload = payload.PinToProtocol1(w.message.Content.Payload)
	}
}
