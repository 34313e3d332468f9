//go:build !race

package simulator_test

const isRaceEnabled = false
