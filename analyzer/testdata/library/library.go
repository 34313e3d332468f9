// Package library has no program of its own.
package library

import (
	"os"
	"time"
)

type Clock interface{ GetTime() time.Time }

type Cache struct{ values map[string]int }

func (c *Cache) Put(key string, value int) { c.store(key, value) }
func (c *Cache) Get(key string) int        { return c.values[key] }

func (c *Cache) store(key string, value int) { c.values[key] = value }

func GetAge(since time.Time) time.Duration { return measure(since) }

func measure(since time.Time) time.Duration {
	return time.Since(since) // expect: time.Since reads the clock.*main.callLibrary -> library.GetAge -> library.measure
}

func ReadUnused() string { return os.Getenv("UNUSED") }

func ListKeys[M ~map[K]V, K comparable, V any](m M) (keys []K) {
	for key := range m { // expect: the loop.*library.ListKeys
		keys = append(keys, key)
	}
	return keys
}
