package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
	"github.com/gendry-freight/reprise/internal/program/workerpool"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The files of one worker process in transcriptsName. The last two hold the bytes of its pipes.
const (
	argumentsName = "arguments"
	requestsName  = "requests"
	responsesName = "responses"
)

// presentWorkerName is the worker with the present SDK.
const presentWorkerName = "present-worker"

// recorderScript takes the worker's place while a fixture is written, and copies what it exchanges with its node.
const recorderScript = `#!/bin/sh
directory=${0%/*}/` + transcriptsName + `/$$
mkdir -p "$directory"
printf '%s\n' "$@" >"$directory/` + argumentsName + `"
exec 5>"$directory/` + requestsName + `" 6>"$directory/` + responsesName + `"
tee /dev/fd/7 <&3 7>&1 >&5 | "$0.recorded" "$@" 3<&0 4>&1 >&2 | tee /dev/fd/4 >&6
`

type frame struct {
	kind          protocol.Kind
	body, encoded []byte
}

// splitFrames omits a last frame that the end of the worker has cut off.
func splitFrames(w *workspace, stream []byte) (frames []frame) {
	w.Helper()
	for {
		kind, body, err := protocol.ReadFrame(bytes.NewReader(stream), nil)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return frames
		}
		w.requireNoError(err)
		size := protocol.HeaderBytes + len(body)
		frames, stream = append(frames, frame{kind, body, stream[:size]}), stream[size:]
	}
}

// transcript holds the complete exchanges of one worker process.
type transcript struct {
	name      string
	arguments []string
	// responses begins with the manifest. The first responseEnds[i] of them precede request i+1.
	requests, responses []frame
	responseEnds        []int
}

func readTranscript(w *workspace, name string) *transcript {
	t := &transcript{name: filepath.Base(name), arguments: readArguments(w, name)}
	countElements := func(list frame) int {
		count, err := protocol.CountElements(list.body)
		w.requireNoError(err)
		return count
	}
	responses, end := splitFrames(w, w.readFile(name, responsesName)), 1
	for _, request := range splitFrames(w, w.readFile(name, requestsName)) {
		pendingCount := countElements(request)
		for ; pendingCount > 0 && end < len(responses); end++ {
			pendingCount -= countElements(responses[end])
		}
		if pendingCount > 0 {
			break
		}
		t.requests, t.responses, t.responseEnds = append(t.requests, request), responses[:end], append(t.responseEnds, end)
	}
	return t
}

func joinFrames(frames []frame) (stream []byte) {
	for _, frame := range frames {
		stream = append(stream, frame.encoded...)
	}
	return stream
}

// responses is what a worker has written, without the boundaries of frames, which depend on timing.
type responses struct {
	manifest *programpb.Manifest
	results  []*programpb.TaskResult
}

func decodeResponses(w *workspace, frames []frame) responses {
	w.Helper()
	decoded := responses{manifest: &programpb.Manifest{}}
	for index, frame := range frames {
		switch {
		case index == 0 && frame.kind == protocol.KindManifest:
			w.requireNoError(proto.Unmarshal(frame.body, decoded.manifest))
		case index > 0 && frame.kind == protocol.KindResults:
			var batch programpb.ResultBatch
			w.requireNoError(proto.Unmarshal(frame.body, &batch))
			decoded.results = append(decoded.results, batch.Results...)
		default:
			w.Fatalf("response %d has kind %d, expected a manifest and then results", index, frame.kind)
		}
	}
	return decoded
}

// requireEqualResults ignores the text of diagnostics and rejections, which is for people.
func requireEqualResults(w *workspace, actual, expected []*programpb.TaskResult) {
	w.Helper()
	if len(actual) != len(expected) {
		w.Fatalf("there are %d results, expected %d", len(actual), len(expected))
	}
	for index := range actual {
		var actualStep, expectedStep programpb.Step
		w.requireNoError(errors.Join(proto.Unmarshal(actual[index].Step, &actualStep), proto.Unmarshal(expected[index].Step, &expectedStep)))
		actualStep.Diagnostic, expectedStep.Diagnostic = "", ""
		if !proto.Equal(&actualStep, &expectedStep) || (actual[index].Rejection == "") != (expected[index].Rejection == "") || actual[index].FailureCode != "" {
			w.Fatalf("result %d is %v with the step %v, expected %v with the step %v", index, actual[index], &actualStep, expected[index], &expectedStep)
		}
	}
}

// verifyTranscripts plays each side of each transcript against this source tree's other side.
func verifyTranscripts(w *workspace, formatVersion uint32) {
	directories, err := filepath.Glob(w.getPath(transcriptsName, "*"))
	w.requireNoError(err)
	w.requireNoError(buildPresent(w.ctx, w.getPath(presentWorkerName), workerPackage, "-trimpath"))
	taskCounts := map[programpb.TaskKind]int{}
	for _, directory := range directories {
		recorded := readTranscript(w, filepath.Join(transcriptsName, filepath.Base(directory)))
		if len(recorded.requests) == 0 {
			continue
		}
		verifyWorkerSide(w, recorded, formatVersion)
		if formatVersion >= firstSupportedSDK {
			verifyNodeSide(w, recorded)
		}
		for _, request := range recorded.requests {
			var batch programpb.TaskBatch
			w.requireNoError(proto.Unmarshal(request.body, &batch))
			for _, task := range batch.Tasks {
				taskCounts[task.Kind]++
			}
		}
	}
	for _, kind := range []programpb.TaskKind{
		programpb.TaskKind_TASK_KIND_STEP, programpb.TaskKind_TASK_KIND_REPLAY,
		programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION,
	} {
		if taskCounts[kind] == 0 {
			w.Errorf("the transcripts have the tasks %v, expected one of kind %v", taskCounts, kind)
		}
	}
}

func readArguments(w *workspace, name string) []string {
	return strings.Split(strings.TrimSpace(string(w.readFile(name, argumentsName))), "\n")
}

// verifyWorkerSide gives the recorded arguments and requests to a worker with the present SDK.
func verifyWorkerSide(w *workspace, recorded *transcript, formatVersion uint32) {
	w.requireNoError(os.WriteFile(w.getPath(requestsName), joinFrames(recorded.requests), 0o600))
	requests, err := os.Open(w.getPath(requestsName))
	w.requireNoError(err)
	defer requests.Close()
	output, err := os.Create(w.getPath(responsesName))
	w.requireNoError(err)
	defer output.Close()
	command := exec.CommandContext(w.ctx, w.getPath(presentWorkerName), recorded.arguments...)
	command.Env, command.ExtraFiles = []string{}, []*os.File{requests, output}
	if text, err := command.CombinedOutput(); err != nil {
		w.Fatalf("the worker of %s: %v\n%s", recorded.name, err, text)
	}
	actual, expected := decodeResponses(w, splitFrames(w, w.readFile(responsesName))), decodeResponses(w, recorded.responses)
	// The program may have gained declarations since.
	for index, names := range listDeclarations(expected.manifest) {
		for _, declared := range names {
			if !slices.Contains(listDeclarations(actual.manifest)[index], declared) {
				w.Errorf("the manifest is %v, expected %q as in %v", actual.manifest, declared, expected.manifest)
			}
		}
	}
	if expected.manifest.ProtocolVersion == 1 {
		for _, result := range actual.results {
			result.Step = convertStepToProtocol1(w, result.Step)
		}
	}
	removeNewerFields(w, decodeTasks(w, recorded.requests), actual.results, formatVersion)
	for index := range min(len(actual.results), len(expected.results)) {
		compareAndRemoveReadings(w, actual.results[index], expected.results[index])
	}
	requireEqualResults(w, actual.results, expected.results)
}

// compareAndRemoveReadings requires that a migration accepts the readings of two SDKs as equal, in both directions.
func compareAndRemoveReadings(w *workspace, actual, expected *programpb.TaskResult) {
	actualStep, expectedStep := decodeStep(w, actual), decodeStep(w, expected)
	if !slices.EqualFunc(actualStep.Readings, expectedStep.Readings, func(a, b *programpb.Reading) bool {
		var value payload.Recorded
		return a.Subject == b.Subject && a.Digest == b.Digest && a.Failed == b.Failed &&
			value.CompareReadings(a.GoFields, b.GoFields, false) == nil && value.CompareReadings(b.GoFields, a.GoFields, false) == nil
	}) {
		w.Errorf("the readings are %v, expected %v", actualStep.Readings, expectedStep.Readings)
	}
	actualStep.Readings, actualStep.GoTypes, expectedStep.Readings, expectedStep.GoTypes = nil, nil, nil, nil
	actual.Step, expected.Step = wire.Encode(actualStep), wire.Encode(expectedStep)
}

func decodeStep(w *workspace, result *programpb.TaskResult) *programpb.Step {
	step := &programpb.Step{}
	w.requireNoError(proto.Unmarshal(result.Step, step))
	return step
}

func decodeTasks(w *workspace, requests []frame) (tasks []*programpb.Task) {
	for _, request := range requests {
		var batch programpb.TaskBatch
		w.requireNoError(proto.Unmarshal(request.body, &batch))
		tasks = append(tasks, batch.Tasks...)
	}
	return tasks
}

// removeNewerFields reduces the results of tasks to those of the SDK of formatVersion.
func removeNewerFields(w *workspace, tasks []*programpb.Task, results []*programpb.TaskResult, formatVersion uint32) {
	for index, result := range results {
		step := decodeStep(w, result)
		step.ForbidsAbort = step.ForbidsAbort && formatVersion >= 5
		if formatVersion < 6 {
			step.IsProgramError = nil
			for _, operation := range step.Operations {
				if tasks[index].Kind == programpb.TaskKind_TASK_KIND_REPLAY {
					operation.DecodesReply = nil
				}
			}
		}
		if formatVersion < 4 {
			step.HasFetchIds = false
			for _, operation := range step.Operations {
				operation.FetchId, operation.DecodesReply = 0, nil
			}
		}
		result.Step = wire.Encode(step)
	}
}

// convertStepToProtocol1 removes the readings, and reduces each payload to its CBOR part.
func convertStepToProtocol1(w *workspace, encoded []byte) []byte {
	var step programpb.Step
	var completion programpb.Completion
	w.requireNoError(proto.Unmarshal(encoded, &step))
	w.requireNoError(proto.Unmarshal(step.Completion, &completion))
	completion.Result = payload.Split(completion.Result).CBOR
	for _, effect := range completion.Effects {
		effect.Value = payload.Split(effect.Value).CBOR
	}
	step.Readings, step.GoTypes, step.Completion = nil, nil, wire.Encode(&completion)
	return wire.Encode(&step)
}

func listDeclarations(manifest *programpb.Manifest) [][]string {
	return [][]string{manifest.Programs, manifest.Channels, manifest.Topics, manifest.Counters, manifest.Maps, manifest.Endpoints}
}

// writePlayback returns a script that reads each recorded request, and then writes the recorded responses to it.
// It stores its arguments and the requests in directory.
func writePlayback(w *workspace, directory string, recorded *transcript) (path string) {
	w.requireNoError(os.Mkdir(w.getPath(directory), 0o700))
	script := fmt.Sprintf("#!/bin/sh\ncd \"${0%%/*}\"\nprintf '%%s\\n' \"$@\" >%s\n", argumentsName)
	writtenCount := 0
	writeResponses := func(end int) {
		fileName := fmt.Sprintf("frames-%d", end)
		w.requireNoError(os.WriteFile(w.getPath(directory, fileName), joinFrames(recorded.responses[writtenCount:end]), 0o600))
		writtenCount, script = end, script+"cat "+fileName+" >&4\n"
	}
	writeResponses(1)
	for index, request := range recorded.requests {
		script += fmt.Sprintf("head -c %d <&3 >>%s\n", len(request.encoded), requestsName)
		writeResponses(recorded.responseEnds[index])
	}
	path = w.getPath(directory, "playback")
	w.requireNoError(os.WriteFile(path, []byte(script+"exec cat <&3 >/dev/null\n"), 0o700))
	return path
}

// verifyNodeSide runs the node's worker pool on a playback of the recorded worker. The pool must understand the
// responses, and must send what that worker understood.
func verifyNodeSide(w *workspace, recorded *transcript) {
	playbackName, expected := "playback-"+recorded.name, decodeResponses(w, recorded.responses)
	path := writePlayback(w, playbackName, recorded)
	// A second process would begin the transcript again.
	pool := workerpool.New(workerpool.Config{
		Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler), MaxSharedWorkers: 1, HeartbeatTimeout: testTimeout,
	})
	defer pool.Close()
	callErrors := make(chan error, 1)
	pool.Describe(path, func(manifest *programpb.Manifest, err error) {
		if err == nil && !proto.Equal(manifest, expected.manifest) {
			err = fmt.Errorf("the manifest is %v, expected %v", manifest, expected.manifest)
		}
		callErrors <- err
	})
	w.requireNoError(testkit.Receive(w.T, callErrors))
	var actual []*programpb.TaskResult
	for _, request := range recorded.requests {
		taskCount, _ := protocol.CountElements(request.body) // readTranscript has checked the list.
		batchResults := make([]*programpb.TaskResult, taskCount)
		pool.Execute(path, request.body, func(results []*programpb.TaskResult, err error) {
			for index, result := range results {
				if result != nil {
					batchResults[index] = proto.CloneOf(result)
				}
			}
			if err != nil || !slices.Contains(batchResults, nil) {
				callErrors <- err
			}
		})
		w.requireNoError(testkit.Receive(w.T, callErrors))
		actual = append(actual, batchResults...)
	}
	requireEqualResults(w, actual, expected.results)
	if !bytes.Equal(w.readFile(playbackName, requestsName), joinFrames(recorded.requests)) {
		w.Errorf("the pool framed the batches of %s differently", recorded.name)
	}
	verifyArguments(w, readArguments(w, playbackName), recorded.arguments)
}

// verifyArguments allows further settings and other values.
func verifyArguments(w *workspace, actual, expected []string) {
	if len(actual) != len(expected) || actual[0] != expected[0] {
		w.Fatalf("the worker's arguments are %q, expected the form %q", actual, expected)
	}
	var actualSettings, expectedSettings map[string]any
	w.requireNoError(errors.Join(json.Unmarshal([]byte(actual[1]), &actualSettings), json.Unmarshal([]byte(expected[1]), &expectedSettings)))
	for name := range expectedSettings {
		if actualSettings[name] == nil {
			w.Errorf("the worker's settings are %s, expected the field %q", actual[1], name)
		}
	}
}
