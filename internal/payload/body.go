package payload

import "encoding/json"

// MarshalJSON encodes the body of a fetch.
func MarshalJSON(value any) ([]byte, error) { return json.Marshal(value) }

// UnmarshalJSON decodes the reply of a fetch.
func UnmarshalJSON(data []byte, target any) error { return json.Unmarshal(data, target) }
