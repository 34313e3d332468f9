//go:build swapped

package main

type quote struct {
	Base      int64 `json:"surcharge"`
	Surcharge int64 `json:"base"`
}
