package server

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

func FuzzJSONCodec(f *testing.F) {
	f.Add([]byte(`{"starts":[{"id":"c","program":"p","input":{"a":[1,-2.5,null]},"deadline_ms":5}],"cancellations":[{"id":"c"}]}`))
	f.Add([]byte(`{"sends":[{"id":"m","name":"n","key":"k","attributes":{"a":"b"},"consumers":"2","payload":true}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		request := new(reprisev1.SubmitRequest)
		if (jsonCodec{}).Unmarshal(text, request) != nil {
			return
		}
		for _, start := range request.Starts {
			if err := payload.Validate(start.GetInput().GetCbor()); err != nil {
				t.Fatal(err)
			}
			encoded, err := jsonCodec{}.Marshal(&reprisev1.Transaction{Id: start.Id, Result: start.Input})
			var decoded struct{ ID string }
			if err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded.ID != start.Id {
				t.Fatalf("got %s, %v", encoded, err)
			}
		}
	})
}

func FuzzProtoCodec(f *testing.F) {
	seed, _ := (&reprisev1.SubmitRequest{
		Starts: []*reprisev1.StartRequest{{Id: "c", Program: "p", Input: &reprisev1.Payload{Cbor: []byte{0x81, 1}}}},
		Sends:  []*reprisev1.MessageRequest{{Id: "m", Name: "n", Key: []string{"k"}, Attributes: map[string]string{"a": "b"}}},
	}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := new(rpc.WriteBatch)
		if (protoCodec{}).Unmarshal(data, request) != nil {
			return
		}
		for _, write := range *request {
			if group := routing.GetGroup(&write, keyspace.NewInitialShardMap(3)); validation.CheckWrite(&write) == nil && (group < 0 || group >= 3) {
				t.Fatalf("got group %d", group)
			}
		}
	})
}

// listRequestTypes returns the request types of all methods, ordered by name.
func listRequestTypes() (types []protoreflect.MessageType) {
	for _, path := range slices.Sorted(maps.Keys(getMethodsByService())) {
		service, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(path, "/")))
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			requestType, _ := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
			types = append(types, requestType)
		}
	}
	return types
}

// buildSampleJSON returns a message in which every field is set.
func buildSampleJSON(message protoreflect.MessageDescriptor) string {
	if message.Name() == "Payload" {
		return `{"a":[1]}`
	}
	var members []string
	for index := range message.Fields().Len() {
		field, value := message.Fields().Get(index), "1"
		switch {
		case field.IsMap():
			value = `{"a":"b"}`
		case field.Message() != nil:
			value = buildSampleJSON(field.Message())
		case field.Enum() != nil:
			value = strconv.Quote(programtext.FormatEnumNumber(field.Enum(), field.Enum().Values().Get(1).Number()))
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
			value = `"AAAA"`
		case field.Kind() == protoreflect.BoolKind:
			value = "true"
		}
		if field.IsList() {
			value = "[" + value + "]"
		}
		members = append(members, fmt.Sprintf("%q:%s", field.Name(), value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestEveryRequestFieldHasAJSONDecoding(t *testing.T) {
	for _, requestType := range listRequestTypes() {
		if err := (jsonCodec{}).Unmarshal([]byte(buildSampleJSON(requestType.Descriptor())), requestType.New().Interface()); err != nil {
			t.Errorf("%s: %v", requestType.Descriptor().Name(), err)
		}
	}
}

// FuzzEveryJSONRequest requires that a decoded request is forwarded unchanged, and shares no memory with the
// buffers that Connect reuses.
func FuzzEveryJSONRequest(f *testing.F) {
	types := listRequestTypes()
	for index, requestType := range types {
		f.Add(uint8(index), []byte(buildSampleJSON(requestType.Descriptor())))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, text []byte) {
		requestType, buffer := types[int(typeIndex)%len(types)], slices.Clone(text)
		request, forwarded := requestType.New().Interface(), requestType.New().Interface()
		if (jsonCodec{}).Unmarshal(buffer, request) != nil {
			return
		}
		encoded, err := protoCodec{}.Marshal(request)
		if err == nil {
			err = rpc.ProtoCodec{}.Unmarshal(encoded, forwarded)
		}
		clear(buffer)
		clear(encoded)
		if err != nil || !proto.Equal(request, forwarded) {
			t.Fatalf("request {%v} was forwarded as {%v}, %v", request, forwarded, err)
		}
	})
}
