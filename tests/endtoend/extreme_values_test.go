package endtoend

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// baseRequests has plausible requests by their type, so that one changed field passes the checks of the others. Further types
// begin empty. UNIQUE differs in each request, OPEN is an open transaction of group 0, and DEPLOYMENT the active deployment.
var baseRequests = map[protoreflect.Name][]string{
	"StartRequest":               {`{"id":"UNIQUE","program":"sleep"}`},
	"MessageRequest":             {`{"id":"UNIQUE","name":"signals","key":["UNIQUE"]}`, `{"id":"UNIQUE","name":"arrivals","key":["UNIQUE"]}`},
	"SubmitRequest":              {`{"starts":[{"id":"UNIQUE","program":"sleep"}],"sends":[{"id":"UNIQUE","name":"signals","recipient":"OPEN"}]}`},
	"WaitRequest":                {`{"id":"OPEN","timeoutMs":1}`},
	"LookupRequest":              {`{"ids":["OPEN"]}`},
	"ReadRequest":                {`{"keys":[{"counter":"points","key":"0"}]}`},
	"ActivateDeploymentRequest":  {`{"id":"DEPLOYMENT"}`},
	"ChangeDeploymentRequest":    {`{"id":"DEPLOYMENT","action":3,"group":0}`, `{"id":"DEPLOYMENT","action":1,"group":0}`},
	"MigrateTransactionsRequest": {`{"id":"DEPLOYMENT"}`},
	"GetCheckpointRequest":       {`{"epoch":1}`},
	"DownloadFileRequest":        {`{"epoch":1}`},
	"DeleteMessagesRequest":      {`{"sequences":[1]}`},
	"ScanMessagesRequest":        {`{"maxCount":10}`},
	"DescribeTransactionRequest": {`{"id":"OPEN"}`},
	"ScanTransactionsRequest":    {`{"maxCount":10,"position":{"coordinates":[1,1,1]}}`, `{"maxCount":10,"finished":true,"position":{"coordinates":[1,1]}}`},
	"ListReservationsRequest":    {`{"counter":"points"}`},
	"OpenExportRequest":          {`{"id":1,"name":"points"}`},
	"ReadExportRequest":          {`{"id":1,"timestamp":FUTURE}`},
	"ChangePlacementRequest":     {`{"isPaused":true,"target":{"epoch":1,"groupCount":2,"groups":"` + strings.Repeat("A", 10923) + `"}}`},
	"ConfirmTransactionsRequest": {`{"ids":["OPEN"]}`},
	"PutEntriesRequest":          {`{"entries":[{"name":"UNIQUE"}]}`},
	"ExchangeEntriesRequest":     {`{"version":1,"entries":[{"name":"UNIQUE","revision":1}]}`},
	"ResolveRequestsRequest":     {`{"callId":1,"resolutions":[{"transactionId":"OPEN","key":"` + strings.Repeat("0", 64) + `","action":"failed"}]}`},
	"ExtendDeadlinesRequest":     {`{"extensions":[{"transactionId":"OPEN"}]}`},
	"UpdateRestoreRequest":       {`{"releasedEndpoint":"bank"}`},
	"AdvanceUpgradeRequest":      {`{"phase":1,"attempt":1,"timeoutMicros":1000}`},
}

func listExtremeValues(field protoreflect.FieldDescriptor) (values []protoreflect.Value) {
	texts := []string{"", "\x00", "../..", "0", strings.Repeat("f", 64), strings.Repeat("9", limits.MaxIDBytes), strings.Repeat("x", 1<<20)}
	addValues := func(added ...any) {
		for _, value := range added {
			values = append(values, protoreflect.ValueOf(value))
		}
	}
	switch field.Kind() {
	case protoreflect.BoolKind:
		addValues(false, true)
	case protoreflect.EnumKind:
		addValues(protoreflect.EnumNumber(-1), protoreflect.EnumNumber(math.MaxInt32))
	case protoreflect.Uint32Kind:
		addValues(uint32(0), uint32(1), uint32(2), uint32(1<<31), uint32(math.MaxUint32))
	case protoreflect.Uint64Kind:
		addValues(uint64(0), uint64(1), uint64(math.MaxInt64), uint64(1<<63), uint64(math.MaxUint64))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		addValues(int64(math.MinInt64), int64(-1), int64(0), int64(1), int64(math.MaxInt64/1000+1), int64(1<<62), int64(math.MaxInt64))
	case protoreflect.StringKind:
		for _, text := range texts {
			addValues(text)
		}
	case protoreflect.BytesKind:
		for _, text := range append(texts, "\xff", "\x9b\xff\xff\xff\xff\xff\xff\xff\xff", strings.Repeat("\x81", 60_000), strings.Repeat("\xff", 8192)) {
			addValues([]byte(text))
		}
	default:
		panic(fmt.Sprintf("the field %s has the kind %v, for which there are no extreme values", field.FullName(), field.Kind()))
	}
	return values
}

// listMutations yields functions that each give one field of a message, or of a message in it, an extreme value.
func listMutations(message protoreflect.MessageDescriptor) iter.Seq[func(protoreflect.Message)] {
	return func(yield func(func(protoreflect.Message)) bool) {
		for index := range message.Fields().Len() {
			switch field := message.Fields().Get(index); {
			case field.IsMap():
				for _, value := range listExtremeValues(field.MapKey()) {
					yield(func(m protoreflect.Message) { m.Mutable(field).Map().Set(value.MapKey(), value) })
				}
			case field.Message() != nil:
				for mutate := range listMutations(field.Message()) {
					yield(func(m protoreflect.Message) { mutate(ensureMessage(m, field)) })
				}
			default:
				for _, value := range listExtremeValues(field) {
					yield(func(m protoreflect.Message) { setAllElements(m, field, value) })
				}
			}
			if field := message.Fields().Get(index); field.IsList() {
				yield(func(m protoreflect.Message) { repeatFirstElement(m.Mutable(field).List()) })
			}
		}
	}
}

// ensureMessage returns the value of field, or its first element.
func ensureMessage(m protoreflect.Message, field protoreflect.FieldDescriptor) protoreflect.Message {
	if !field.IsList() {
		return m.Mutable(field).Message()
	}
	if list := m.Mutable(field).List(); list.Len() > 0 {
		return list.Get(0).Message()
	}
	return m.Mutable(field).List().AppendMutable().Message()
}

func setAllElements(m protoreflect.Message, field protoreflect.FieldDescriptor, value protoreflect.Value) {
	if !field.IsList() {
		m.Set(field, value)
		return
	}
	list := m.Mutable(field).List()
	count := max(1, list.Len())
	for list.Truncate(0); list.Len() < count; {
		list.Append(value)
	}
}

func repeatFirstElement(list protoreflect.List) {
	if list.Len() == 0 {
		list.Append(list.NewElement())
	}
	for list.Len() < limits.MaxBatchItems-1 {
		list.Append(list.Get(0))
	}
}

// callMethod ignores the answer. A wait or a stream ends at the timeout, by which the node has begun its work.
func callMethod(ctx context.Context, baseURL string, method protoreflect.MethodDescriptor, message proto.Message) error {
	body, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	contentType := "application/proto"
	if method.IsStreamingServer() {
		contentType, body = "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	url := fmt.Sprintf("%s/%s/%s", baseURL, method.Parent().FullName(), method.Name())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", contentType)
	if response, err := http.DefaultClient.Do(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
	return nil
}

var failurePattern = regexp.MustCompile(`(?m)^.*(panic|level=ERROR).*$`)

func TestExtremeValuesInEveryFieldStopNoGroup(t *testing.T) {
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	deployments, err := h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	openID, accounts := h.findName("open", 0), []string{h.findName("account", 0), h.findName("account", 1)}
	h.startTransactionWithDeadline(openID, "await", "key")
	requestCount := 0
	sendRequests := func(method protoreflect.MethodDescriptor) {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		h.requireNoError(err)
		var calls errgroup.Group
		calls.SetLimit(16)
		for _, base := range append(baseRequests[method.Input().Name()], "{}") {
			sendRequest := func(mutate func(protoreflect.Message)) {
				requestCount++
				replacer := strings.NewReplacer("UNIQUE", fmt.Sprint("id-", requestCount), "OPEN", openID,
					"DEPLOYMENT", deployments[0].Id, "FUTURE", fmt.Sprint(time.Now().Add(time.Second).UnixMicro()))
				if method.Name() == "ReadExport" { // Only the first call of an export sets its timestamp.
					h.requireNoError(calls.Wait())
					for _, id := range []uint64{0, 1, math.MaxInt64, 1 << 63, math.MaxUint64} {
						h.callWithToken(leader, "", reprisev1connect.GroupInspectionServiceCloseExportProcedure, fmt.Sprintf(`{"id":%d}`, id))
					}
					h.requireAnswer(leader, "", reprisev1connect.GroupInspectionServiceOpenExportProcedure, baseRequests["OpenExportRequest"][0], http.StatusOK, "clock")
				}
				message := dynamicpb.NewMessage(method.Input())
				h.requireNoError(protojson.Unmarshal([]byte(replacer.Replace(base)), message))
				mutate(message)
				calls.Go(func() error { return callMethod(h.ctx, h.cluster.GetBaseURL(leader), method, message) })
			}
			sendRequest(func(protoreflect.Message) {})
			for mutate := range listMutations(method.Input()) {
				sendRequest(mutate)
			}
		}
		h.requireNoError(calls.Wait())
	}
	requireService := func(method protoreflect.MethodDescriptor) {
		ctx, cancel := context.WithTimeout(h.ctx, 30*time.Second)
		defer cancel()
		for index := range 8 {
			id, account := fmt.Sprint(method.FullName(), index), accounts[index%len(accounts)]
			_, err := h.client.Start(ctx, client.StartRequest{ID: id, Program: "deposit", Input: map[string]any{"account": account, "amount": 1}})
			if err != nil {
				t.Fatalf("after %s, a start fails: %v", method.FullName(), err)
			}
			if outcome, err := h.client.Wait(ctx, id); err != nil || outcome.Status != client.StatusCommitted {
				t.Fatalf("after %s, the outcome is %+v with the error %v, expected a commit", method.FullName(), outcome, err)
			}
		}
		for _, id := range h.cluster.GetTopology().ListNodeIDs() {
			log, err := os.ReadFile(h.cluster.GetPaths(id).LogFile)
			testkit.RequireNoError(t, err)
			if failure := failurePattern.Find(log); failure != nil {
				t.Fatalf("after %s, node %v has logged %.1000s", method.FullName(), id, failure)
			}
		}
	}
	for _, method := range listAPIMethods() {
		sendRequests(method)
		requireService(method)
	}
}

// listAPIMethods returns the methods by the names of their files, and in each file in their order. Those that move shards come last.
func listAPIMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("reprise.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			for methodIndex := range file.Services().Get(serviceIndex).Methods().Len() {
				methods = append(methods, file.Services().Get(serviceIndex).Methods().Get(methodIndex))
			}
		}
		return true
	})
	getSortKey := func(method protoreflect.MethodDescriptor) string {
		return strings.Replace(method.ParentFile().Path(), "placement", "~", 1)
	}
	slices.SortStableFunc(methods, func(a, b protoreflect.MethodDescriptor) int { return strings.Compare(getSortKey(a), getSortKey(b)) })
	return methods
}
