package main

import "testing"

func TestEveryBugAppliesToTheSource(t *testing.T) {
	for _, b := range bugs {
		if _, _, err := b.readChangedSource("../../../../.."); err != nil {
			t.Errorf("update the bug %s in bugs.go: %v", b.name, err)
		}
	}
}
