package http2frames

import (
	"bytes"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// receiveWindowBytes is the window of the connection and of each stream. That of a stream is never extended, so its
// receiver must end it before.
const receiveWindowBytes = 16 << 20

// Writer collects the output of one connection in memory. Its framer and its encoder therefore cannot fail.
type Writer struct {
	output, fields bytes.Buffer
	framer         *http2.Framer
	encoder        *hpack.Encoder
	// sendWindow is that of the connection, and streamWindow the initial one of each stream.
	sendWindow, streamWindow int
	// blocked holds the bodies that wait for a window, oldest first.
	blocked []blockedBody
	// unacknowledgedBytes have been received since the last WINDOW_UPDATE.
	unacknowledgedBytes uint32
}

type blockedBody struct {
	streamID uint32
	data     []byte
	// usedWindow is the number of sent bytes, less the increments of the stream's window.
	usedWindow int
}

// NewWriter begins the output with preface and a SETTINGS frame.
func NewWriter(preface string, settings ...http2.Setting) *Writer {
	w := &Writer{sendWindow: initialWindowBytes, streamWindow: initialWindowBytes}
	w.framer, w.encoder = http2.NewFramer(&w.output, nil), hpack.NewEncoder(&w.fields)
	w.output.WriteString(preface)
	_ = w.framer.WriteSettings(append(settings, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})...)
	_ = w.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	return w
}

// GetOutputBytes returns the length of the next result of TakeOutput.
func (w *Writer) GetOutputBytes() int { return w.output.Len() }

// TakeOutput returns the frames since its last call, and reuses buffer for the next ones.
func (w *Writer) TakeOutput(buffer []byte) []byte {
	output := w.output.Bytes()
	w.output = *bytes.NewBuffer(buffer[:0])
	return output
}

// AddField adds a header with a lower-case name to the next message.
func (w *Writer) AddField(name, value string) {
	_ = w.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
}

// AddUniqueField is AddField for a value that will not recur, and would only displace others from the table.
func (w *Writer) AddUniqueField(name, value string) {
	_ = w.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
}

// WriteMessage writes the added fields and body, and ends the output of the stream. It may retain body.
func (w *Writer) WriteMessage(streamID uint32, body []byte) {
	fragment := w.fields.Next(maxFrameBytes)
	_ = w.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragment, EndHeaders: w.fields.Len() == 0, EndStream: len(body) == 0,
	})
	for w.fields.Len() > 0 {
		fragment = w.fields.Next(maxFrameBytes)
		_ = w.framer.WriteContinuation(streamID, w.fields.Len() == 0, fragment)
	}
	if rest := (blockedBody{streamID: streamID, data: body}); !w.writeData(&rest) {
		w.blocked = append(w.blocked, rest)
	}
}

func (w *Writer) writeData(body *blockedBody) (isComplete bool) {
	for len(body.data) > 0 {
		length := min(len(body.data), maxFrameBytes, w.sendWindow, w.streamWindow-body.usedWindow)
		if length <= 0 {
			return false
		}
		_ = w.framer.WriteData(body.streamID, length == len(body.data), body.data[:length])
		body.data, body.usedWindow, w.sendWindow = body.data[length:], body.usedWindow+length, w.sendWindow-length
	}
	return true
}

// CloseStream resets the stream if needsReset is set, or if its body is not completely written.
func (w *Writer) CloseStream(streamID uint32, needsReset bool) {
	if w.dropBody(streamID) || needsReset {
		_ = w.framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
	}
}

func (w *Writer) dropBody(streamID uint32) (wasBlocked bool) {
	blockedCount := len(w.blocked)
	w.blocked = slices.DeleteFunc(w.blocked, func(body blockedBody) bool { return body.streamID == streamID })
	return len(w.blocked) < blockedCount
}

// HandleFrame must get each received frame. After an error the connection is unusable.
func (w *Writer) HandleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		w.unacknowledgedBytes += frame.Length
		if w.unacknowledgedBytes >= receiveWindowBytes/2 {
			_ = w.framer.WriteWindowUpdate(0, w.unacknowledgedBytes)
			w.unacknowledgedBytes = 0
		}
	case *http2.WindowUpdateFrame:
		w.extendWindow(frame.StreamID, int(frame.Increment))
	case *http2.RSTStreamFrame:
		w.dropBody(frame.StreamID)
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = w.framer.WritePing(true, frame.Data)
		}
	case *http2.SettingsFrame:
		if err := frame.ForeachSetting(w.applySetting); err != nil || frame.IsAck() {
			return err
		}
		_ = w.framer.WriteSettingsAck()
		w.extendWindow(0, 0)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (w *Writer) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		w.streamWindow = int(setting.Val)
	case http2.SettingHeaderTableSize:
		w.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return setting.Valid()
}

// extendWindow takes the streamID 0 for the connection. It then writes what the windows permit.
func (w *Writer) extendWindow(streamID uint32, increment int) {
	if streamID == 0 {
		w.sendWindow += increment
	}
	for index := range w.blocked {
		body := &w.blocked[index]
		if body.streamID == streamID {
			body.usedWindow -= increment
		}
		w.writeData(body)
	}
	w.blocked = slices.DeleteFunc(w.blocked, func(body blockedBody) bool { return len(body.data) == 0 })
}
