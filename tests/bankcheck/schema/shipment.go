package schema

// The prefixes of a shipment's accounts, and its amounts.
const (
	ShipperAccount = "shipper/"
	CarrierAccount = "carrier/"
	FeeAccount     = "fee/"
	LegPrice       = 100
	Fee            = 7
)

// Shipment is a transaction with one stage per leg.
type Shipment struct {
	ID string
	// LegCount is the number of unpaid legs.
	LegCount int
}

// GetEscrow returns the amount that the unpaid legs and the fee need.
func (s Shipment) GetEscrow() int64 { return int64(s.LegCount)*LegPrice + Fee }
