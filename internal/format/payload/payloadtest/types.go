// Package payloadtest generates Go types and JSON texts for differential tests against encoding/json.
package payloadtest

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/netip"
	"strconv"
	"time"
)

// Date has JSON methods that differ from the text methods which it gets from time.Time.
type Date struct{ time.Time }

// MarshalJSON implements json.Marshaler.
func (d Date) MarshalJSON() ([]byte, error) { return json.Marshal(d.Format(time.DateOnly)) }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Date) UnmarshalJSON(text []byte) (err error) {
	d.Time, err = time.Parse(`"`+time.DateOnly+`"`, string(text))
	return err
}

// Decimal is a JSON number with all its digits. Both methods have pointer receivers.
type Decimal struct{ digits json.Number }

// MarshalJSON implements json.Marshaler.
func (d *Decimal) MarshalJSON() ([]byte, error) { return json.Marshal(d.digits) }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Decimal) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &d.digits) }

// Cents is an integer whose text counts in units of 100.
type Cents int64

// MarshalText implements encoding.TextMarshaler.
func (c Cents) MarshalText() ([]byte, error) { return fmt.Append(nil, int64(c/100)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cents) UnmarshalText(text []byte) error {
	units, err := strconv.ParseInt(string(text), 10, 32)
	*c = Cents(100 * units)
	return err
}

// Audit is embedded in Sample.
type Audit struct {
	Revision int `json:"revision,omitempty"`
}

// Leg is a struct that the CBOR library maps as encoding/json does.
type Leg struct {
	Carrier string `json:"carrier"`
	Weight  *uint8 `json:"weight,omitempty"`
}

// Sample has a field of each kind of type and of each tag option.
type Sample struct {
	Audit
	Flag     bool
	Text     string           `json:"text"`
	Small    int8             `json:"small"`
	Signed   int64            `json:"signed"`
	Unsigned uint64           `json:"unsigned"`
	Quoted   int64            `json:"quoted,string"`
	Single   float32          `json:"single"`
	Double   float64          `json:"double,omitempty"`
	Number   json.Number      `json:"number,omitempty"`
	Decimal  *Decimal         `json:"decimal"`
	Big      *big.Int         `json:"big"`
	Cents    Cents            `json:"cents"`
	Date     Date             `json:"date"`
	Time     time.Time        `json:"time"`
	Optional time.Time        `json:"optional,omitzero"`
	Duration time.Duration    `json:"duration"`
	Address  netip.Addr       `json:"address"`
	Bytes    []byte           `json:"bytes"`
	Digest   [2]byte          `json:"digest"`
	Raw      json.RawMessage  `json:"raw,omitempty"`
	Any      any              `json:"any"`
	Legs     []Leg            `json:"legs"`
	ByNumber map[int]string   `json:"by_number"`
	ByText   map[Cents]bool   `json:"by_text"`
	ByName   map[string]int64 `json:"by_name"`
}
